#!/usr/bin/env bash
# Two added hosts get both mailboxes of a payee, which syncs and is then paid. A resolution removes both hosts, and the
# payee restores its seed from the snapshots at its first two hosts. With LOSES_DISKS=1 the added hosts lose their data instead.
# Expected: the restore reports a gap, or unread mailboxes if its checkpoint precedes the removal. A sync then finds the payment.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"
source "$support_directory/wallet_lib.sh"
source "$support_directory/mailbox_hosts.sh"

start_devnet
create_wallet payee
create_wallet payer 20
read -ra host_names < <(select_host_names payee 2)
add_hosts "${host_names[@]}"
run_step payee sync
cp "$SEPTET_NETWORK" payer/network.json
run_step payer pay "$(get_address payee)" --amount 2

kill "${child_pids[@]}"; wait "${child_pids[@]}"; child_pids=()
if [[ -n ${LOSES_DISKS-} ]]; then
    for name in "${host_names[@]}"; do
        rm -r "${name:?}"/{mailboxes,tiles} || abort_setup "$name has no data"
        septet mailbox run --directory "$name" >"$name.log" 2>&1 &
        child_pids+=($!)
        wait_until 60 is_service_ready "$name" || abort_setup "$name is not ready"
    done
    sleep 25
else
    run_at_bank 1 resolution propose directory --network "$SEPTET_NETWORK" --output removal.json --remove "${host_names[@]}" \
        >/dev/null && commit_resolution removal.json {1..5} >/dev/null &&
        run_at_bank 1 directory export --network "$SEPTET_NETWORK" >/dev/null || abort_setup 'cannot remove the hosts'
fi

restore_wallet payee copy --max-scan-count 0 >restore.json || abort_setup 'the restore failed'
run_wallet copy balance --json >balance.json
jq -e '.unscanned_count > 0 or .has_unread_mailbox' balance.json >/dev/null ||
    record_failure "the restore reports $(jq -c '{available, unscanned_count, has_unread_mailbox}' balance.json)"
balance=$(sync_balance copy)
[[ $balance == 2.00 ]] || record_failure "the balance after a scan of the gaps is $balance, expected 2.00"
report_result 'the restore reports the gap'
