#!/usr/bin/env bash
# A reference is credited once, and another spelling gets `conflict`.
# The console hangs. A standby credits INV-2027-0114 and is stopped. The first console resumes, lists no such deposit,
# and a maker enters it as "INV 2027 0114", with the same account and amount.
# Expected: the account is credited once.
# CONTROL=1 restarts the first console instead of resuming it.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/console_records.sh"

start_devnet
create_wallet customer 1.00
create_backup backup
kill -STOP "$(get_process_id 1 console)"
trap 'kill -CONT "$(get_process_id 1 console)" 2>/dev/null; clean_up' EXIT
make_deposit() { septet customer deposit --account "$(get_address customer)" --amount 500.00 --reference "$@"; }
start_standby maker
make_deposit INV-2027-0114 --credentials maker-2.json || abort_setup 'the first deposit'
stop_standby
if [[ ${CONTROL-} == 1 ]]; then stop_console KILL; start_console; renew_token maker; else kill -CONT "$(get_process_id 1 console)"; fi
answer=$(make_deposit 'INV 2027 0114' 2>&1)
[[ $answer == *'belongs to a deposit of 500.00'* ]] || record_failure "expected a conflict, got: $answer"
balance=$(sync_balance customer)
[[ $balance == 501.00 ]] || record_failure "the balance is $balance, expected 501.00"
report_result 'the reference was credited once'
