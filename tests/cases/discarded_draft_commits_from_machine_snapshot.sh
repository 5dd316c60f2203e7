#!/usr/bin/env bash
# A clone of bank 1's console machine, which other banks cannot reach, approves a draft and leaves no anchor. The first
# console returns and discards the draft. The bank later fails over to the clone, while its validator is down.
# Expected: the order never commits. CONTROL=1 keeps the validator running.
# shellcheck source=/dev/null disable=SC2154
source "$(dirname "$0")/support/order_helpers.sh"
console_directory=$(get_bank_directory 1)/console

# Keeps the inodes, as a machine snapshot does.
load_snapshot() { rm -f "$console_directory"/*-{wal,shm}; cp -r "$1/." "$console_directory/"; }
approve_as() { run_order "$1" "$2" approve "$order_id"; }
is_order_final() { [[ $(get_order_status 2 "$order_id") =~ ^(committed|withdrawn)$ ]]; }

start_banks
create_wallet customer
order_id=$(propose_order 1 OWN freeze "$(get_account_id customer)") || abort_setup 'order propose'
stop_role 1 console
cp -a "$console_directory" primary
# Without a worker, the clone's periodic anchor cannot fall into this step.
stop_role 1 worker
nft -f - <<END || abort_setup 'nft'
table ip outage {
    chain input { type filter hook input priority 0; tcp dport $(get_port 1 2) reject with tcp reset; }
}
END
start_role 1 console
wait_until 120 has_order 1 "$order_id" || abort_setup 'the clone does not answer'
wait_until 60 approve_as 1 maker && wait_until 60 approve_as 1 checker || abort_setup 'the clone approves no draft'
stop_role 1 console
cp -a "$console_directory" clone
nft delete table ip outage

load_snapshot primary
start_role 1 worker
start_role 1 console
wait_until 120 is_role_ready 1 console
wait_until 120 run_order 1 checker withdraw "$order_id" --reason Vacated || abort_setup 'order withdraw'
stop_role 1 console

load_snapshot clone
[[ ${CONTROL-} == 1 ]] || stop_role 1 validator
start_role 1 console
wait_until 60 has_order 2 "$order_id" && approve_order "$order_id" 2 3 4 5 && wait_until 60 is_order_final
if has_order_status 2 "$order_id" committed; then record_failure 'the withdrawn freeze has committed'; fi
report_result 'the withdrawn order has not committed'
