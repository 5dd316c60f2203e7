#!/usr/bin/env bash
# All banks lose `data/`, and restart from ledger copies that predate a freeze. The consoles' databases
# survive, as on a separate machine or in a recent backup.
# Expected: the consoles submit the freeze again, and the account cannot pay once they show it as committed.
# CONTROL=1 makes the copies after the freeze.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

get_order_status() { run_as_officer "$1" maker order show "$2" --json 2>/dev/null | jq -r .order.status; }
has_order_status() { [[ $(get_order_status "$1" "$2") == "$3" ]]; }
copy_ledgers() {
    local bank
    sleep 3; stop_bank {1..7}
    for bank in {1..7}; do cp -a "$(get_bank_directory "$bank")/data/validator/ledger" "ledger-$bank"; done
    start_bank {1..7}
    wait_for_banks {1..7} || abort_setup 'the banks are not ready after the copy'
}

start_consortium
create_wallet suspect 100
create_wallet payee
[[ ${CONTROL-} == 1 ]] || copy_ledgers
order_id=$(propose_order 1 freeze TEST-1 "$(get_account_id suspect)") && approve_order "$order_id" {1..5} ||
    abort_setup 'cannot approve the freeze'
for bank in {1..7}; do wait_until 30 has_order_status "$bank" "$order_id" committed || abort_setup 'the freeze is not committed'; done
[[ ${CONTROL-} != 1 ]] || copy_ledgers

stop_bank {1..7}
for bank in {1..7}; do
    data_directory=$(get_bank_directory "$bank")/data
    rm -r "$data_directory" && mkdir -p "$data_directory/validator" && cp -a "ledger-$bank" "$data_directory/validator/ledger" &&
        run_at_bank "$bank" recovery restart --epoch 1 >/dev/null || abort_setup 'recovery restart'
done
start_bank {1..7}
READY_TIMEOUT_S=120 wait_for_banks {1..7} || abort_setup 'the banks are not ready'
for bank in {1..7}; do
    wait_until 60 has_order_status "$bank" "$order_id" committed || record_failure "bank $bank does not show the freeze as committed"
done
match_count=$(run_as_officer 1 maker order list --view active_freezes --search "$(get_account_id suspect)" --json | jq .total_count)
((match_count == 1)) || record_failure "a search for the account finds $match_count active freezes"
code=$(run_wallet suspect pay "$(get_address payee)" --amount 100 --json 2>&1 | jq -r .error.code)
[[ $code == account_frozen ]] || record_failure "the payment of the frozen account gives the code $code, expected account_frozen"
report_result 'the consoles agree with the restarted ledger'
