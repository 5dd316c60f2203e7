#!/usr/bin/env bash
# The unquoted amount 12,50 can also be an amount of 12 and the name 50.
# Expected: the wallet pays the file only with a total that equals its own reading.
source "$(dirname "$0")/lib.sh"
start_devnet
create_wallet employer 100
create_wallet employee
printf 'payee,amount,name\n%s,12,50\n' "$(get_address employee)" >payroll.csv
pay_file() { run_wallet employer pay --batch payroll.csv --id 2027-01 "$@" 2>&1; }
[[ $(pay_file) == *'can be read in more than one way'* ]] || record_failure 'the wallet did not ask for the total'
[[ $(pay_file --expected-total 12.50) == *'add up to less'* ]] || record_failure 'the wallet accepted the total 12.50'
[[ $(sync_balance employer) == 100.00 ]] || record_failure 'a refused batch has paid'
pay_file --expected-total 12.00 || record_failure 'the wallet refused the total 12.00'
[[ $(sync_balance employer) == 88.00 ]] || record_failure 'the confirmed batch did not pay 12.00'
report_result 'only the confirmed reading was paid'
