#!/usr/bin/env bash
# A restart after five lost disks loses the block that replaced a bank's key. A wallet has synced after that block.
# Expected: the wallet syncs with the restarted banks.
# CONTROL=1 leaves the sync after the replacement out.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

sync_committee_change() { run_wallet customer sync && jq -e '.committee_changes | length > 0' customer/network.json; }

start_consortium
start_services
create_wallet customer 100
stop_surviving_banks
# Banks 1 to 5 later restore these copies, which have no data directory and predate the replacement.
for bank in {1..5}; do
    mkdir "backup-$bank"; tar -C "$(get_bank_directory "$bank")" --exclude=./data -cf - . | tar -C "backup-$bank" -xpf -
done
run_at_bank 1 resolution propose member --keys consensus --output member.json >/dev/null 2>&1 &&
    commit_resolution member.json 1 2 3 4 5 && wait_for_epoch 1 1 2 3 4 5 || abort_setup 'cannot replace the key'
if [[ ${CONTROL-} != 1 ]]; then
    wait_until 60 sync_committee_change || abort_setup 'the wallet did not learn the committee change'
fi
stop_bank {1..5}
for bank in {1..5}; do rm -r "$(get_bank_directory "$bank")"; mv "backup-$bank" "$(get_bank_directory "$bank")"; done
for bank in {1..7}; do run_at_bank "$bank" recovery restart --epoch 1 >/dev/null || abort_setup 'recovery restart'; done
start_bank {1..7}
wait_for_epoch 0 {1..7} || abort_setup 'the banks are not ready in committee epoch 0'

output=$(run_wallet customer sync --json 2>&1)
[[ $(jq -r .balance.available <<<"$output") == 100.00 ]] || record_failure "the sync gives ${output:0:300}"
[[ $(sync_balance customer) == 100.00 ]] || record_failure 'the second sync fails'
report_result 'the wallet syncs with the restarted banks'
