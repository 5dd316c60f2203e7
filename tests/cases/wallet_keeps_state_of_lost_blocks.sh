#!/usr/bin/env bash
# A restart after five lost disks loses two payments. Their payer and their payee have seen them, and two other wallets
# have synced their blocks. The payee syncs at once, and the others after the ledger has outgrown the lost blocks.
# Expected: each sync gives the right balance and lists what was lost, and a lost id is paid once when it is repeated.
# CONTROL=1 leaves the syncs of the two other wallets out.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

# Syncs wallet $1, and expects the balance $2 and the JSON arrays of lost amounts $3 and of new amounts $4.
check_sync() {
    local actual expected="[\"$2\",$3,$4]"
    actual=$(run_wallet "$1" sync --json | jq -c '[.balance.available, [.lost_entries[]?.amount], [.new_entries[].amount]]')
    [[ $actual == "$expected" ]] || record_failure "the sync of $1 gives ${actual:-an error}, expected $expected"
}
pay_payee() { run_wallet payer pay "$(get_address payee)" --amount 5 --id "$1" --json; }
pay_batch() { run_wallet payer pay --batch batch.csv --id payroll --json; }

start_consortium
start_services
create_wallet payer 1000
create_wallet payee 100
create_wallet bystander
create_wallet spender 10
request=$(create_request bystander --amount 3)
pay_payee kept >/dev/null || abort_setup 'the first payment failed'
stop_surviving_banks
printf 'payee,amount\n%s,5\n' "$(get_address payee)" >batch.csv
pay_payee first >/dev/null && pay_batch >/dev/null || abort_setup 'a lost payment failed'
run_wallet payee sync >/dev/null || abort_setup 'the sync of the payee failed'
for name in bystander spender; do
    [[ ${CONTROL-} == 1 ]] || run_wallet "$name" sync >/dev/null || abort_setup "the first sync of $name failed"
done
lost_height=$(($(get_checkpoint_field 1 height) + 3))
restart_after_lost_disks 1

check_sync payee 105.00 '["5.00","5.00"]' '[]'
((${#failures[@]} == 0)) || report_result ''
run_wallet payee pay "$request" >/dev/null || abort_setup 'the new payment failed'
for name in spender payer payer payer payer; do
    run_wallet payee pay "$(get_address "$name")" --amount 1 >/dev/null || abort_setup "the payment to $name failed"
done
for bank in {1..7}; do
    wait_until 600 has_checkpoint_field_above "$bank" height "$lost_height" || abort_setup 'the ledger does not advance'
done

check_sync bystander 3.00 '[]' '["3.00"]'
run_wallet spender pay "$(get_address payee)" --amount 2 --id once >/dev/null 2>&1
run_wallet spender sync >/dev/null && run_wallet spender pay "$(get_address payee)" --amount 2 --id once >/dev/null ||
    record_failure 'the spender cannot pay'
check_sync spender 9.00 '[]' '[]'

# The payer has not read the ledger since. Its first command repeats a batch that it has as paid, and must pay it again.
output=$(pay_batch 2>&1)
[[ $(jq .paid_count <<<"$output") == 1 ]] || record_failure "the repeated batch gives ${output:0:300}, expected one new payment"
pay_payee third >/dev/null || record_failure 'a payment after the lost states failed'
check_sync payer 989.00 '["-5.00","-5.00"]' '["1.00","1.00","1.00","1.00"]'
for id in kept first first; do pay_payee "$id" >/dev/null || record_failure "the payment $id failed"; done
pay_batch >/dev/null || record_failure 'the second repetition of the batch failed'
check_sync payer 984.00 '[]' '[]'
check_sync payee 114.00 '[]' '["2.00","5.00","5.00","5.00"]'
report_result 'every wallet has the balance and the history of the restarted ledger'
