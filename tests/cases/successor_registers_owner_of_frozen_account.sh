#!/usr/bin/env bash
# A customer of bank 1 has a frozen account. A successor takes the bank over, and the customer asks for a new account.
# Expected: the registration is refused unless the maker overrules a warning.
# CONTROL=1 replaces bank 7 instead.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

bank=1
[[ ${CONTROL-} != 1 ]] || bank=7
start_consortium
start_services
create_wallet debtor 50
order_id=$(propose_order 2 freeze CASE-1 "$(get_account_id debtor)") && run_as_officer 2 checker order approve "$order_id" >/dev/null &&
    approve_order "$order_id" 3 4 5 6 && run_as_officer 2 maker order show "$order_id" --wait 30 >/dev/null || abort_setup 'cannot freeze'
stop_bank "$bank"
{ create_successor "$bank" $((base_port + 200)) && run_at_bank "$bank" resolution propose successor --output successor.json >/dev/null &&
    commit_resolution successor.json 2 3 4 5 6 && wait_for_epoch 1 {1..7} &&
    provision_officers "$bank" $((base_port + 203)); } || abort_setup "cannot replace bank $bank"
run_wallet second init --home-bank 1 --json >second.json || abort_setup 'wallet init'
if answer=$(septet customer register --account-key "$(jq -r .account_key second.json)" --name 'Test Customer debtor' \
    --date-of-birth 1990-01-31 --identity-number TEST-debtor --address '1 Sample Street' 2>&1); then
    grep -qi frozen <<<"$answer" || record_failure "the owner of the frozen account got a new one without a warning: ${answer%%$'\n'*}"
else
    grep -qi frozen <<<"$answer" || abort_setup "$answer"
fi
report_result 'the maker was warned of the frozen account'
