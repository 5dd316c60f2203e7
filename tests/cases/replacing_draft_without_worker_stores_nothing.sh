#!/usr/bin/env bash
# Officer guide, "Entering an order": a correction replaces the earlier draft. Bank 1's worker is down when a maker
# submits one on the page, and is back when the maker submits that form again.
# Expected: the correction is stored. CONTROL=1 keeps the worker running.
# shellcheck source=/dev/null disable=SC2154
source "$(dirname "$0")/support/order_helpers.sh"
start_banks
create_wallet first
create_wallet second
draft_id=$(propose_order 1 TEST-1 freeze "$(get_account_id first)") || abort_setup 'order propose'
url=http://127.0.0.1:$(get_port 1 3)
send_request() { curl -sSL --noproxy '*' -b cookies.txt -c cookies.txt -o page.html -w '%{http_code} %{url_effective}' "$@"; }
get_field() { grep -oP "name=\"$1\" value=\"\K[^\"]*" page.html | head -1; }
factors=$(septet officer show-sign-in --json)
send_request "$url/sign-in" -d username=maker-1 --data-urlencode "password=$(jq -r .password <<<"$factors")" \
    -d "code=$(jq -r .code <<<"$factors")" >/dev/null
send_request "$url/orders/new?kind=freeze" >/dev/null
token=$(get_field csrf_token)
action=$(grep -oP 'action="\K/orders/new[^"]*' page.html | head -1 | sed 's/&amp;/\&/g')
read -r _ preview_url < <(send_request "$url$action" -F "csrf_token=$token" -F "intake_id=$(get_field intake_id)" -F kind=freeze \
    -F 'court=Sample District Court' -F case_number=TEST-1 -F 'legal_basis=Sample Act' -F "deadline=${order_deadline/ /T}" \
    -F "served=$(date +%FT%H:%M)" -F document=@order.txt -F "targets=$(get_account_id second)")
grep -q "value=\"$draft_id" page.html || abort_setup 'the preview does not offer the draft'
overlap_count=$(get_field overlap_count)
submit_correction() {
    send_request "$preview_url" -d "csrf_token=$token" -d "earlier_draft=$draft_id" -d "overlap_count=$overlap_count"
    echo; grep -oiP '[^>]*(discarded here|nothing was stored|withdrawal is stored)[^<]*' page.html
}
[[ ${CONTROL-} == 1 ]] || stop_role 1 worker
submit_correction
[[ ${CONTROL-} == 1 ]] || { start_role 1 worker; wait_for_role 1 worker; submit_correction; }
statuses=$(run_order 1 maker list --search TEST-1 --json | jq -c '[.. | .status? | strings]')
[[ $statuses == *draft* && $statuses == *withdrawn* ]] || record_failure "the correction is not stored; the case has the orders $statuses"
report_result 'the correction is stored'
