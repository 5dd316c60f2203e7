#!/usr/bin/env bash
# A restart after five lost disks loses a registration, a deposit, a withdrawal that was paid out, and a freeze. The
# consoles' databases survive, as on separate machines.
# Expected: the registration, the deposit and the freeze commit again, all consoles show one cutoff, the console lists
# the lost withdrawals, and a new withdrawal with its sequence number is payable. The books and the event feed lose them too.
# A batch of deposits that waits for a checker keeps waiting.
# Requires curl.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

get_order_field() { run_as_officer "$1" maker order show "$order_id" --json 2>/dev/null | jq -r ".order.$2"; }
is_order_committed() { [[ $(get_order_field "$1" status) == committed ]]; }
make_deposit() { run_as_officer 1 maker customer deposit --account "$(get_address "$1")" --amount "$2" --reference "$3" --json; }
has_balance() { [[ $(sync_balance "$1") == "$2" ]]; }
withdraw_amount() { run_wallet "$1" withdraw --amount 1 --beneficiary 'DE89 3704 0044 0532 0130 00' --id "$2" --json; }
pay_out() { run_as_officer 1 maker customer pay-out "$(jq -r .withdrawal_claim <<<"$1")" 2>&1; }
get_sequence() { jq -r '.reference | capture("P(?<sequence>[0-9]+)-").sequence' <<<"$1"; }

start_consortium
start_services
create_wallet suspect 100
create_wallet spender 100
create_wallet latecomer 100
stop_surviving_banks
create_wallet saver
make_deposit saver 50 WIRE-2 >/dev/null || abort_setup 'the deposit failed'
order_id=$(propose_order 1 freeze TEST-1 "$(get_account_id suspect)") && approve_order "$order_id" {1..5} ||
    abort_setup 'cannot approve the freeze'
for bank in {1..5}; do wait_until 30 is_order_committed "$bank" || abort_setup 'the freeze is not committed'; done
# These cover more sequence numbers than the anchors and the repeated operations take after the restart.
lost_sequences=() withdrawals=()
for index in {1..24}; do
    withdrawal=$(withdraw_amount spender "lost-$index") && withdrawals+=("$withdrawal") || abort_setup 'a withdrawal failed'
    lost_sequences+=("$(get_sequence "$withdrawal")")
done
for withdrawal in "${withdrawals[@]}"; do pay_out "$withdrawal" >/dev/null || abort_setup 'a payout failed'; done
lost_cursor=$(run_as_officer 1 maker books events --json | jq -er .cursor) || abort_setup 'cannot read the events'
jq -n --arg account "$(get_account_id spender)" '{deposits: [{reference: "BATCH-1", account_id: $account, amount: 2000000}]}' >batch.json
[[ $(run_as_officer 1 maker customer deposit-batch batch.json 2>&1) == *checker* ]] || abort_setup 'the batch needs no checker'
restart_after_lost_disks 1

for bank in {1..7}; do wait_until 60 is_order_committed "$bank" || record_failure "bank $bank lacks the freeze"; done
cutoffs=$(for bank in {1..7}; do get_order_field "$bank" sequence; done)
[[ $(sort -u <<<"$cutoffs" | wc -l) == 1 ]] || record_failure "banks 1 to 7 show the cutoffs $(paste -sd, <<<"$cutoffs")"

wait_until 60 has_balance saver 50.00 || record_failure "the saver has $(sync_balance saver), expected 50.00"
[[ $(make_deposit saver 50 WIRE-2 | jq .is_repeat) == true ]] || record_failure 'the repeated deposit is not a repetition'
has_balance saver 50.00 || record_failure "after the repeated deposit, the saver has $(sync_balance saver)"

run_as_officer 1 auditor officer export-log --output audit.jsonl >/dev/null || abort_setup 'cannot export the audit log'
for withdrawal in "${withdrawals[@]}"; do
    reference=$(jq -r .reference <<<"$withdrawal")
    grep lose_withdrawal audit.jsonl | grep -F "$reference" | grep -q '1\.00 .*, paid out' ||
        record_failure "the audit log does not list the lost withdrawal $reference"
    run_as_officer 1 maker customer payouts --json |
        jq -e --arg reference "$reference" '.items[] | select(.reference == $reference) | .is_lost' >/dev/null ||
        record_failure "the payouts do not show $reference as lost"
done
output=$(run_as_officer 1 maker books events --cursor "$lost_cursor" 2>&1) && record_failure 'the feed accepts a lost cursor'
events=$(run_as_officer 1 maker books events --cursor "${output##* }" --json | jq -c '[.events[].kind] | sort')
[[ $events == '["deposit","order"]' ]] || record_failure "after \"$output\", the feed has the events $events"
supply=$(run_as_officer 1 maker books positions --json | jq .positions.supply)
[[ $supply == 35000 ]] || record_failure "the supply is $supply minor units, expected 35000"
kinds=$(run_as_officer 1 maker customer requests --json | jq -c '[.items[].transfer.kind]')
[[ $kinds == '["deposit_batch"]' ]] || record_failure "the waiting requests are $kinds, expected the batch"
# The spender's sync comes last, because the operations that replace its lost states take as many sequence numbers.
for index in {1..24}; do
    withdrawal=$(withdraw_amount latecomer "new-$index") || abort_setup 'a new withdrawal failed'
    [[ " ${lost_sequences[*]} " != *" $(get_sequence "$withdrawal") "* ]] || break
    ((index < 24)) || abort_setup 'no new withdrawal has the sequence number of a lost one'
done
output=$(pay_out "$withdrawal") || record_failure "the new withdrawal is not payable: $output"
has_balance spender 100.00 || record_failure "the spender has $(sync_balance spender), expected 100.00"
report_result 'the consoles agree with the restarted ledger'
