#!/usr/bin/env bash
# docs/shop.md: a request "can be paid for 15 minutes", and issuing one needs no bank.
# The shop's machine is suspended for an hour: its process stops, and the time of day advances everywhere while
# CLOCK_MONOTONIC does not. The till creates a sale before the banks are reachable again.
# Expected: the customer can pay its request. CONTROL=1 leaves the hour out. Requires cc.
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
has_current_ledger() { run_wallet customer sync --json | jq -e .balance.is_current; }
# shellcheck disable=SC2154
kill -STOP "$shop_pid"
[[ ${CONTROL-} == 1 ]] || python3 -c "open('offset.bin', 'r+b').write((3600000).to_bytes(8, 'little'))"
wait_until 90 has_current_ledger || abort_setup 'the ledger time is behind'
mapfile -t worker_pids < <(pgrep -f "$SEPTET_DEVNET_DIRECTORY/bank-. --role worker")
kill -STOP "${worker_pids[@]}"
kill -CONT "$shop_pid"
uri=$(create_sale first 100 900)
kill -CONT "${worker_pids[@]}"
[[ $uri == septet:* ]] || record_failure "the PUT failed: $uri"
run_wallet customer pay "$uri" >pay.txt 2>&1 || record_failure "a request that is seconds old: $(<pay.txt)"
report_result 'the request was payable'
