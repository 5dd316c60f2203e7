#!/usr/bin/env bash
# A frozen account with 1000.00 has a hold of 800.00, of which a court seizes 500.00. CONTROL=1 leaves the freeze out.
# Expected: after a sync, the wallet does not count the seized or the held money as available.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/orders_lib.sh"
start_devnet
create_wallet debtor 1000
create_wallet court
debtor=$(get_account_id debtor)
run_wallet debtor pay "$(get_address court)" --amount 1 >/dev/null || abort_setup 'the payment that absorbs the deposit'
[[ -n ${CONTROL-} ]] || execute_order CASE-1 freeze "$debtor" >/dev/null || abort_setup 'the freeze'
hold_id=$(execute_order CASE-1 hold "$debtor" --amount 800 --urgent):0 || abort_setup 'the hold'
execute_order CASE-1 balances "$debtor" >/dev/null || abort_setup 'the balance order'
execute_order CASE-1 seize "$debtor" --hold "$hold_id" --amount 500 --court-account "$(get_account_id court)" >/dev/null ||
    abort_setup 'the seizure'
shows_orders() { run_wallet debtor sync --json | jq -e '.balance.available | tonumber <= 200'; }
wait_until 10 shows_orders || record_failure "after the seizure of 500.00 the wallet shows $(
    run_wallet debtor balance --json | jq -c '{available, held, seized}')"
run_wallet debtor history
report_result 'the wallet shows the hold and the seizure'
