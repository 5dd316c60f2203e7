#!/usr/bin/env bash
# A restart after five lost disks loses a withdrawal of a shop, whose account is frozen before its wallet recovers.
# Expected: the withdrawal is pending and not failed, because it can still commit. After the unfreeze it fails,
# and has paid nothing.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/shop_lib.sh"
source "$support_directory/operator_lib.sh"

is_withdrawal_paid() { call_shop 'withdrawals/first?wait_seconds=120' | jq -e '.status == "paid"' >/dev/null; }
is_order_committed() { septet order show "$1" --json | jq -e '.order.status == "committed"'; }

start_consortium
create_wallet shop 5
start_shop
stop_surviving_banks
put_object withdrawals/first '{"minor_units": 100}' >/dev/null
is_withdrawal_paid || abort_setup 'the lost withdrawal failed'
stop_shop
restart_after_lost_disks 1
freeze_id=$(commit_order freeze "$(get_account_id shop)") && wait_until 60 is_order_committed "$freeze_id" ||
    abort_setup 'the freeze failed'

run_wallet shop sync || record_failure 'the sync failed'
start_shop .is_frozen
actual=$(call_shop withdrawals/first | jq -c '[.status, .reference, .claim, .error]')
[[ $actual == '["pending",null,null,null]' ]] || record_failure "the lost withdrawal is $actual, expected pending"
commit_order unfreeze "$freeze_id" >/dev/null || abort_setup 'the unfreeze failed'
actual=$(call_shop 'withdrawals/first?wait_seconds=120' | jq -c '[.status, .error.code]')
[[ $actual == '["failed","lost_blocks"]' ]] || record_failure "the withdrawal is $actual, expected failed with lost_blocks"
stop_shop
actual=$(run_wallet shop sync --json | jq -c '.balance | [.available, .pending]')
[[ $actual == '["5.00","0.00"]' ]] || record_failure "the balance is $actual, expected 5.00 and nothing pending"
report_result 'the lost withdrawal stayed pending until it could no longer commit'
