#!/usr/bin/env bash
# docs/shop.md: a frozen account receives, and its shop can issue 64 requests beyond the last paid one.
# A running shop is frozen and makes one sale. Then the clocks of all processes advance by 31 days.
# Expected: it still issues requests. CONTROL=1 advances them by 29 days. Requires cc.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/shop_lib.sh"
cc -shared -fPIC -o clock.so "$support_directory/clock_offset.c" || abort_setup 'cannot compile clock.so'
head -c 8 /dev/zero >offset.bin
export LD_PRELOAD=$PWD/clock.so CLOCK_OFFSET_FILE=$PWD/offset.bin
start_devnet
create_wallet shop
create_wallet customer 100
start_shop
commit_order freeze "$(get_account_id shop)" >/dev/null || abort_setup 'cannot freeze'
wait_until 60 has_shop_status '.error.code == "account_frozen"' || abort_setup 'the shop is not frozen'
complete_sale first 100 >/dev/null || abort_setup 'the first sale failed'
day_count=31
[[ ${CONTROL-} != 1 ]] || day_count=29
python3 -c "open('offset.bin', 'r+b').write(($day_count * 86400000).to_bytes(8, 'little'))"
wait_until 120 has_shop_status ".synced_time_ms > $(($(date +%s) - 60))000" || abort_setup "the ledger time is behind: $(call_shop status)"
response=$(put_object requests/second '{"minor_units": 100}')
jq -e .uri <<<"$response" >/dev/null || record_failure "after $day_count days and one sale: $response $(call_shop status)"
report_result 'the frozen shop issued a request'
