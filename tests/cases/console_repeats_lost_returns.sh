#!/usr/bin/env bash
# A restart after five lost disks loses three returns: one of a withdrawal that the ledger keeps, one of a kept
# withdrawal together with the payout that preceded it, and one of a lost withdrawal.
# Expected: the customer has each amount exactly once, and no console pays out a returned withdrawal.
# Requires curl.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

has_balance() { [[ $(sync_balance spender) == "$1" ]]; }
withdraw_amount() {
    run_wallet spender withdraw --amount "$2" --beneficiary 'DE89 3704 0044 0532 0130 00' --id "$1" --json >"$1.json" ||
        abort_setup "the withdrawal $1 failed"
}
pay_out() { run_as_officer 1 maker customer pay-out "$(jq -r .withdrawal_claim "$1.json")" 2>&1; }
return_withdrawal() {
    local claim request_number
    claim=$(run_wallet spender return-claim "$(jq -r .reference "$1.json")" --json | jq -r .return_claim)
    run_as_officer 1 maker customer return "$claim" "${@:2}" >/dev/null 2>&1
    request_number=$(run_as_officer 1 maker customer requests --json | jq -er '.items[0].request_number') &&
        run_as_officer 1 checker customer approve "$request_number" >/dev/null || abort_setup "cannot return $1"
}

start_consortium
create_wallet spender 100
withdraw_amount unpaid 1
withdraw_amount paid 2
stop_surviving_banks
withdraw_amount lost 4
pay_out paid >/dev/null || abort_setup 'the payout failed'
return_withdrawal paid --confirm-unpaid
return_withdrawal unpaid
return_withdrawal lost
wait_until 60 has_balance 100.00 || abort_setup 'the returns are not credited'
restart_after_lost_disks 1

list_committed_returns() { run_as_officer 1 maker customer returns --json | jq -c '[.items[] | .sequence != null]'; }
are_returns_committed() { [[ $(list_committed_returns) == '[true,true]' ]]; }
wait_until 60 are_returns_committed || record_failure "the returns are committed as $(list_committed_returns), expected [true,true]"
wait_until 60 has_balance 100.00 || record_failure "the spender has $(sync_balance spender), expected 100.00"
for name in unpaid paid lost; do
    ! output=$(pay_out "$name") || record_failure "the withdrawal $name is paid out: $output"
done
run_as_officer 1 auditor officer export-log --output audit.jsonl >/dev/null || abort_setup 'cannot export the audit log'
grep lose_withdrawal audit.jsonl | grep -F "$(jq -r .reference lost.json)" | grep -q returned ||
    record_failure 'the audit log does not list the lost withdrawal as returned'
report_result 'each returned amount is credited once'
