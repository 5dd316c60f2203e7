#!/usr/bin/env bash
# Beyond a maker's limit per UTC day, a deposit needs a checker. Clocks affect progress only.
# A maker uses the whole limit of 10,000.00. The console's clock then steps back by a day, and the maker deposits 0.01.
# The clock is corrected. Requires faketime.
# Expected: another deposit of 10,000.00 on the same day needs a checker.
# CONTROL=1 keeps the correct clock.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/console_records.sh"

set_clock_offset() { echo "$1" >new-offset.txt; mv new-offset.txt clock-offset.txt; sleep 4; }
make_deposit() { septet customer deposit --account "$(get_address customer)" --amount "$1" --reference "$2"; }

library=$(faketime -m now printenv LD_PRELOAD) || abort_setup 'faketime is missing'
# The limit applies per UTC day, so the case must not span midnight.
remaining_seconds=$((86400 - $(date +%s) % 86400))
((remaining_seconds > 300)) || sleep $((remaining_seconds + 1))
start_day=$(date -u +%F)
start_devnet
create_wallet customer 10000.00
stop_console
echo +0 >clock-offset.txt
LD_PRELOAD=$library FAKETIME_TIMESTAMP_FILE=$PWD/clock-offset.txt FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1 \
    start_process 1 console
wait_until 60 is_console_ready || abort_setup 'the console is not ready'
if [[ ${CONTROL-} != 1 ]]; then set_clock_offset -86400; fi
make_deposit 0.01 SMALL-1
set_clock_offset +0

answer=$(make_deposit 10000.00 SECOND-1 2>&1) && record_failure 'the maker deposited twice the daily limit without a checker'
[[ $answer == *checker* ]] || record_failure "expected a request for a checker, got: $answer"
[[ $(date -u +%F) == "$start_day" ]] || abort_setup 'the UTC day changed during the case'
report_result 'the second deposit needs a checker'
