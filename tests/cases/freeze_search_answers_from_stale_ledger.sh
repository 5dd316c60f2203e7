#!/usr/bin/env bash
# The search of active freezes fails on a stale ledger, and clocks affect progress only.
# The clock of bank 7's console is two minutes behind, and its validator is cut off. The other banks freeze an account.
# Expected: bank 7's search for the account lists the freeze, or fails. An empty list means that the account is free.
# CONTROL=1 leaves the clock correct.
source "$(dirname "$0")/support/order_helpers.sh"
start_banks
create_wallet customer 100
clock_command=(env "LD_PRELOAD=$(faketime -m -f +0 printenv LD_PRELOAD)" FAKETIME=-120 FAKETIME_DONT_FAKE_MONOTONIC=1)
[[ -z ${CONTROL-} ]] || clock_command=()
# A group id marks the sockets of bank 7's processes.
group_command=(setpriv --regid 7777 --clear-groups)
for role in validator worker custodian console; do stop_role 7 "$role"; done
for role in validator worker custodian; do start_role 7 "$role" "${group_command[@]}" septet bank run; done
start_role 7 console "${group_command[@]}" "${clock_command[@]}" septet bank run
for role in validator console; do wait_for_role 7 "$role"; done
other_ports=$(for bank in {1..6}; do get_port "$bank" 0; done | paste -sd,)
nft -f - <<RULES || abort_setup nft
table inet partition {
    chain output {
        type filter hook output priority 0;
        meta skgid 7777 tcp dport { $other_ports } drop
        meta skgid != 7777 tcp dport $(get_port 7 0) drop
    }
}
RULES
is_validator_unready() { ! is_role_ready 7 validator; }
wait_until 120 is_validator_unready || abort_setup "bank 7's validator is not cut off"
order_id=$(propose_order 1 TEST-1 freeze "$(get_account_id customer)") && approve_order "$order_id" {1..5} &&
    wait_until 120 has_order_status 1 "$order_id" committed || abort_setup 'cannot freeze'
sleep 15
is_role_ready 7 validator >/dev/null && abort_setup "bank 7's validator is not cut off"
if run_order 7 maker list --view active_freezes --search "$(get_account_id customer)" --json >search.json; then
    [[ $(jq .total_count search.json) == 1 ]] ||
        record_failure "15 s after the freeze, bank 7's search succeeded with $(jq -c . search.json)"
fi
report_result 'the search did not report the account as free'
