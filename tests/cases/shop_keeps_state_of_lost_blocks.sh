#!/usr/bin/env bash
# A restart after five lost disks loses a sale and a withdrawal of a running shop. A second restart loses a sale that
# only the database of the stopped shop has, because the wallet's records are from an older copy.
# Expected: the shop keeps running, reports neither as paid, and both can be repeated.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/shop_lib.sh"
source "$support_directory/operator_lib.sh"

# Expects the jq filter $2 to give $3 for the response to $1.
check_response() {
    local actual; actual=$(call_shop "$1" | jq -c "$2")
    [[ $actual == "$3" ]] || record_failure "$1 gives $actual, expected $3"
}
run_withdrawal() {
    put_object withdrawals/first '{"minor_units": 100}' >/dev/null
    call_shop 'withdrawals/first?wait_seconds=120' | jq -e '.status == "paid"' >/dev/null
}
# Waits until the request $1 is unpaid again.
wait_for_loss() {
    is_unpaid() { call_shop "requests/$1" | jq -e '.status == "open"' >/dev/null; }
    wait_until 120 is_unpaid "$1" || { record_failure "the lost sale is $(call_shop "requests/$1" 2>&1)"; report_result ''; }
}

start_consortium
create_wallet customer 100
create_wallet shop
start_shop
complete_sale kept 500 >/dev/null || abort_setup 'the first sale failed'
stop_surviving_banks
complete_sale lost 300 >/dev/null && run_withdrawal || abort_setup 'the lost sale or withdrawal failed'
restart_after_lost_disks 1
wait_for_loss lost
check_response payments '[.payments[].request_id]' '["kept"]'
check_response requests/lost '[.status, .received_minor_units]' '["open",0]'
check_response 'withdrawals/first?wait_seconds=120' '[.status, .error.code, .claim]' '["failed","lost_blocks",null]'
complete_sale lost 300 >/dev/null && run_withdrawal || record_failure 'the repeated sale or withdrawal failed'
wait_until 60 has_shop_status '.available_minor_units == 700' || record_failure "the status is $(call_shop status)"

uri=$(create_sale unsynced 200) || abort_setup 'the last request failed'
stop_shop
cp shop/records.sqlite previous-records.sqlite
stop_surviving_banks
start_shop
pay_request customer "$uri" >/dev/null && wait_for_sale unsynced || abort_setup 'the last sale failed'
stop_shop
cp previous-records.sqlite shop/records.sqlite
restart_after_lost_disks 2
start_shop
wait_for_loss unsynced
check_response payments '[.payments[] | [.request_id, .completes_request]]' '[["kept",true],["lost",true]]'
check_response withdrawals/first .status '"paid"'
check_response status .available_minor_units 700
report_result 'the shop reports only what the restarted ledger has'
