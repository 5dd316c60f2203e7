#!/usr/bin/env bash
# An anchored revocation stays in force.
# The console hangs. On a standby, an administrator disables maker-1, which is anchored. The standby is stopped, and
# the first console resumes.
# Expected: maker-1 can neither pay out nor deposit.
# CONTROL=1 restarts the first console instead of resuming it.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/console_records.sh"

start_devnet
create_wallet customer 100.00
claim=$(run_wallet customer withdraw --amount 50.00 --beneficiary 'DE89 3704 0044 0532 0130 00' --json | jq -r .withdrawal_claim)
create_backup backup
kill -STOP "$(get_process_id 1 console)"
trap 'kill -CONT "$(get_process_id 1 console)" 2>/dev/null; clean_up' EXIT
start_standby administrator
septet officer disable maker-1 --credentials administrator-2.json || abort_setup 'officer disable'
stop_standby
if [[ ${CONTROL-} == 1 ]]; then stop_console KILL; start_console; else kill -CONT "$(get_process_id 1 console)"; fi
if septet customer pay-out "$claim"; then record_failure 'the disabled maker paid out'; fi
if septet customer deposit --account "$(get_address customer)" --amount 9000.00 --reference LATE-1; then
    record_failure 'the disabled maker deposited 9000.00'
fi
answer=$(septet customer list 2>&1)
[[ $answer == *revoked* ]] || record_failure "expected a revoked token, got: $answer"
report_result 'the disabled maker was refused'
