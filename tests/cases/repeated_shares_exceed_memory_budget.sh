#!/usr/bin/env bash
# Requests and unsent responses hold 512 MiB, and a worker's resident memory reaches about 1.5 GiB.
# 4,500 reads of 95 KiB, which fit that budget, wait for a checkpoint. Seven tables of each repeat the first one's share.
# Expected: the worker stays below 2 GiB. CONTROL=1 gives those tables short shares of their own.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
ulimit -Sn 8192 || abort_setup 'the file limit is below 8,192'
start_devnet
worker_pid=$(pgrep -f "$SEPTET_DEVNET_DIRECTORY/bank-1 --role worker") || abort_setup 'no worker found'
prlimit --pid "$worker_pid" --data=6000000000 || abort_setup prlimit
mode=repeated_shares
[[ ${CONTROL-} != 1 ]] || mode=own_shares
report=$(python3 "$support_directory/shop_read_memory.py" $((base_port + 8)) "$worker_pid" 4500 "$mode") ||
    abort_setup 'the client failed'
echo "$report"
peak_mib=$(jq .peak_mib <<<"$report")
((peak_mib < 2048)) || record_failure "the worker's resident memory is $peak_mib MiB, expected about 1,536"
report_result "the worker's resident memory peaked at $peak_mib MiB"
