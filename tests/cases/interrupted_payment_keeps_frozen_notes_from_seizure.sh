#!/usr/bin/env bash
# A payment stays pending in an outage. A court freezes the payer, who has been paid 50.00, and holds all its money.
# The payment expires. The banks and the wallets run under libfaketime. CONTROL=1 leaves the pending payment out.
# Expected: a sync absorbs the 50.00, so the hold catches them.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/wallet_faults.sh"
source "$support_directory/orders_lib.sh"
start_devnet
create_wallet debtor 100
create_wallet payer 100
debtor=$(get_account_id debtor)
if [[ -z ${CONTROL-} ]]; then
    cp debtor/connection.json connection.json
    set_wallet_timeout debtor 15
    break_quorum
    code=$(get_result_code debtor pay "$(get_address payer)" --amount 10)
    [[ $code == pending ]] || abort_setup "pay without a quorum ended with $code, expected pending: $(<last.err)"
    cp connection.json debtor/connection.json
fi
restart_devnet_with_offset +2h payer
run_wallet payer pay "$(get_address debtor)" --amount 50 >/dev/null || abort_setup 'the payment'
execute_order CASE-1 freeze "$debtor" >/dev/null || abort_setup 'the freeze'
execute_order CASE-1 hold "$debtor" --amount 150 --urgent >/dev/null || abort_setup 'the hold'
for attempt in 1 2 3; do
    run_wallet debtor sync --json >sync.json || abort_setup 'the sync'
    echo "sync $attempt: $(jq -c .balance sync.json)"
    if jq -e '.balance.note_count == 0' sync.json >/dev/null; then break; fi
done
execute_order CASE-1 balances "$debtor" >/dev/null || abort_setup 'the balance order'
has_caught_amount() { run_order 1 maker holds "$debtor" --json | jq -e '.items[0].caught.amount'; }
wait_until 60 has_caught_amount || abort_setup 'the decryption of the balance'
amount=$(has_caught_amount)
((amount == 15000)) || record_failure "the hold has caught $amount minor units, expected 15000"
report_result 'the hold has caught the payment'
