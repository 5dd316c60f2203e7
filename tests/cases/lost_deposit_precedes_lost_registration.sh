#!/usr/bin/env bash
# A restart after five lost disks loses a registration and a deposit to that account. The console had the registration
# only from the ledger and cannot submit it again, so the ledger refuses the deposit until an officer has entered it.
# Expected: the deposit is then credited, although nobody repeats it.
# Requires curl.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

has_balance() { [[ $(sync_balance saver) == "$1" ]]; }

start_consortium
run_at_bank 1 console backup --output "$PWD/backup" >/dev/null || abort_setup 'cannot back up the console'
stop_surviving_banks
create_wallet saver
stop_bank 1
run_at_bank 1 console restore "$PWD/backup" >/dev/null || abort_setup 'cannot restore the console'
start_bank 1
rm -r "$(get_bank_directory 1)/officers"
wait_for_banks 1 && provision_officers 1 $((base_port + 3)) || abort_setup 'bank 1 is not ready'
wait_until 60 septet customer deposit --account "$(get_address saver)" --amount 50 --reference WIRE-1 ||
    abort_setup 'the deposit failed'
restart_after_lost_disks 1

wait_until 60 grep -q 'the account is not registered' bank-1.log || abort_setup 'the ledger has not refused the deposit'
septet customer register --account-key "$(jq -r .account_key saver.json)" --name 'Test Customer saver' \
    --date-of-birth 1990-01-31 --identity-number TEST-saver --address '1 Sample Street' >/dev/null ||
    abort_setup 'cannot register the account again'
wait_until 60 has_balance 50.00 || record_failure "the saver has $(sync_balance saver), expected 50.00"
report_result 'the lost deposit is credited after the registration'
