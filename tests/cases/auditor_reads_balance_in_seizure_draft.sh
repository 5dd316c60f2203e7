#!/usr/bin/env bash
# A hold exceeds the debtor's balance of 987.65. A maker stores the draft of a seizure of all, which nobody approves.
# CONTROL=1 stores the draft of a lift of all instead.
# Expected: an auditor, who may not see what a hold has caught, finds that amount in no view of the draft.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/orders_lib.sh"
start_devnet
create_wallet debtor 1000
create_wallet court
debtor=$(get_account_id debtor)
run_wallet debtor pay "$(get_address court)" --amount 12.35 >/dev/null || abort_setup 'the payment that absorbs the deposit'
hold_id=$(execute_order HOLD-1 hold "$debtor" --amount 5000 --urgent):0 || abort_setup 'the hold'
execute_order HOLD-1 balances "$debtor" >/dev/null || abort_setup 'the balance order'
order=(seize --court-account "$(get_account_id court)")
[[ -z ${CONTROL-} ]] || order=(lift_hold)
order_id=$(propose_order CASE-1 "${order[@]}" "$debtor" --hold "$hold_id" --amount all) || abort_setup 'the draft'
[[ -n ${CONTROL-} ]] || run_order 1 maker show "$order_id" | grep -q '987\.65' || abort_setup 'the draft lacks the balance'
if run_order 1 auditor holds "$debtor" | grep '987\.65'; then record_failure '`order holds` shows the auditor the balance'; fi
for command in show outcomes; do
    if run_order 1 auditor "$command" "$order_id" | grep '987\.65'; then
        record_failure "\`order $command\` shows the auditor the balance of 987.65"
    fi
done
report_result 'the auditor did not see the balance'
