#!/usr/bin/env bash
# A failed call changes nothing.
# Syncs of shop.sqlite-wal fail with EIO during a PUT of a withdrawal. The operator stops the server with SIGTERM,
# and starts it on a healthy disk. Expected: a withdrawal whose PUT returned an error does not exist.
# CONTROL=1 fails the writes instead of the syncs. Requires strace.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/shop_lib.sh"
start_devnet
create_wallet shop 100
start_shop
system_calls=fsync,fdatasync
[[ ${CONTROL-} != 1 ]] || system_calls=pwrite64,write
strace -f -p "$shop_pid" -P "$PWD/shop/shop.sqlite-wal" -e "trace=$system_calls" -e "inject=$system_calls:error=EIO" \
    2>strace.log &
child_pids+=($!)
wait_until 20 grep -q attached strace.log || abort_setup "strace: $(<strace.log)"
response=$(put_object withdrawals/first '{"minor_units": 5000}')
echo "PUT: $response"
[[ $response != null ]] || report_result 'the server stopped without a response'
jq -e .code <<<"$response" >/dev/null || abort_setup 'the PUT did not fail'
stop_shop
start_shop
withdrawal=$(call_shop 'withdrawals/first?wait_seconds=30' | jq -c 'del(.claim)')
[[ $(jq -r .code <<<"$withdrawal") == not_found ]] || record_failure "the failed PUT created $withdrawal"
report_result 'the failed PUT changed nothing'
