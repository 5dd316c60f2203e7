#!/usr/bin/env bash
# Banks 6 and 7 are down while the others replace their decryption keys and reshare. Each of those destroys its old
# backup once its own `key status` shows the resharing as complete. Banks 1 to 5 then lose `data/`, but keep their secrets
# and remaining backups, and all banks restart the ledger.
# Expected: a payment from before the outage, which the restart keeps, can still be revealed.
# CONTROL=1 stops banks 6 and 7 only after the resharing.
source "$(dirname "$0")/support/core_lib.sh"

has_result() { run_order 6 maker result "$order_id" --json | grep -q "$(get_account_id payer)"; }
lacks_current_key() { [[ $(run_at_bank "$1" key status 2>&1) == *'current epoch: MISSING'* ]]; }
has_ended() { has_result || { lacks_current_key 1 && lacks_current_key 2 && lacks_current_key 3; }; }
has_finished_resharing() {
    local status; status=$(run_at_bank "$1" key status) && [[ $status == *'key epoch 1'* && $status != *'not in use'* ]]
}

create_stopped_devnet
start_all
create_wallet payer 10.00
create_wallet payee
reference=$(run_wallet payer pay "$(get_address payee)" --amount 1.00 --json | jq -er .reference) || abort_setup 'the payment failed'
wait_for_height() {
    local bank height; height=$(get_metric 1 validator septet_certified_height)
    for bank; do wait_until 60 is_metric_at_least "$bank" validator septet_certified_height $((${height%.*} + 2)) || abort_setup "bank $bank is behind"; done
}
wait_for_height 6 7
[[ ${CONTROL-} == 1 ]] || stop_bank 6 7

for bank in {1..5}; do
    { run_at_bank "$bank" key backup --output "old-$bank.backup" && run_at_bank "$bank" key generate &&
        run_at_bank "$bank" key backup --output "new-$bank.backup" &&
        run_at_bank "$bank" key propose --backup "new-$bank.backup" --output "key-$bank.json" &&
        commit_resolution "key-$bank.json" 1 2 3 4 5; } >/dev/null || abort_setup "cannot replace the key of bank $bank"
done
{ run_at_bank 1 resolution propose reshare --output reshare.json && commit_resolution reshare.json 1 2 3 4 5; } >/dev/null ||
    abort_setup 'cannot commit the resharing'
wait_until 60 is_metric_at_least 1 custodian septet_custodian_key_epoch 1 || abort_setup 'the resharing is incomplete'
for bank in {1..5}; do ! wait_until 15 has_finished_resharing "$bank" || rm "old-$bank.backup"; done
[[ ${CONTROL-} != 1 ]] || { wait_for_height 6 7; stop_bank 6 7; }

stop_bank {1..5}
for bank in {1..5}; do
    rm -r "$(get_bank_directory "$bank")/data"
    for backup in {old,new}-"$bank".backup; do [[ ! -e $backup ]] || run_at_bank "$bank" key restore "$backup" >/dev/null; done
done
for bank in {1..7}; do run_at_bank "$bank" recovery restart --epoch 1 >/dev/null || abort_setup 'septet recovery restart'; done
start_bank {1..7}
for bank in {1..7}; do wait_for_role "$bank" validator; wait_for_role "$bank" console; done
for bank in {1..3}; do
    directory=$(get_bank_directory "$bank")
    for role in maker checker; do
        run_at_bank "$bank" officer provision --role "$role" --url "http://127.0.0.1:$(get_port "$bank" 3)" \
            --credentials "$directory/officers/$role-new.json" "$role-new" >/dev/null &&
            mv "$directory/officers/$role-new.json" "$directory/officers/$role-1.json" || abort_setup 'septet officer provision'
    done
done

order_id=$(propose_order 6 CASE-1 reveal "$reference" --recipients 1,6,7) && approve_order "$order_id" 6 7 1 2 3 ||
    abort_setup 'cannot approve the reveal'
wait_until 45 has_ended && has_result ||
    record_failure "the reveal is $(get_order_status 6 "$order_id"), and bank 1 prints: $(run_at_bank 1 key status 2>&1 | grep 'current epoch')"
report_result 'the payment is revealed'
