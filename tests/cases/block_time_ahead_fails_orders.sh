#!/usr/bin/env bash
# Clocks affect progress only. All seven validators' clocks are 100 days fast until they certify a block, and are then
# corrected, which leaves block time ahead. Requires faketime.
# Expected: the workers are ready, and a payment, a new freeze and two new issuance limits commit.
# CONTROL=1 keeps the correct clocks.
source "$(dirname "$0")/support/order_helpers.sh"

set_clock_offset() { echo "$1" >new-offset.txt; mv new-offset.txt clock-offset.txt; }
read_metric() { curl -fsm 2 --noproxy '*' "http://127.0.0.1:$(get_port "$1" 4)/metrics" | awk -v name="$2" 'index($0, name "{") == 1 { printf "%.0f", $NF }'; }
is_block_time_ahead() { (($(read_metric "$1" septet_certified_time_seconds) > $(date +%s) + 86400)); }
run_at_bank() { SEPTET_BANK_DIRECTORY=$(get_bank_directory "$1") septet "${@:2}"; }

set_issuance_limit() {
    local bank
    run_at_bank 1 resolution propose issuance-limit --bank 2 --limit "$1" --output "limit-$1.json" >/dev/null || return 1
    for bank in {1..5}; do run_at_bank "$bank" resolution approve "limit-$1.json" >/dev/null || return 1; done
    run_at_bank 1 resolution submit "limit-$1.json"
}

library=$(faketime -m now printenv LD_PRELOAD) || abort_setup 'faketime is missing'
start_banks
create_wallet payer 100
create_wallet payee
set_clock_offset +0
for bank in {1..7}; do
    stop_role "$bank" validator
    start_role "$bank" validator env LD_PRELOAD="$library" FAKETIME_TIMESTAMP_FILE="$PWD/clock-offset.txt" \
        FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1 septet bank run
done
for bank in {1..7}; do wait_for_role "$bank" validator; done
if [[ ${CONTROL-} != 1 ]]; then
    set_clock_offset +100d
    for bank in {1..7}; do wait_until 90 is_block_time_ahead "$bank" || abort_setup "block time is not ahead at bank $bank"; done
    set_clock_offset +0
    wait_until 90 grep -q 'block time is ahead' bank-1-validator.log || abort_setup 'the clocks are not corrected'
fi

wait_until 60 is_role_ready 1 worker || record_failure 'the worker is not ready'
wait_until 120 run_wallet payer pay "$(get_address payee)" --amount 5 --id first || record_failure 'the payment failed'
for limit in 900000000000 900000000001; do set_issuance_limit "$limit" || record_failure "the limit $limit failed"; done
get_account_id payer >targets.txt
order_id=$(propose_order 1 TEST-1 freeze --targets-file targets.txt) && approve_order "$order_id" 1 2 3 4 5 &&
    wait_until 60 has_order_status 1 "$order_id" committed || record_failure "the freeze is $(get_order_status 1 "$order_id")"
report_result 'readiness, a payment, resolutions and a freeze work while block time is ahead'
