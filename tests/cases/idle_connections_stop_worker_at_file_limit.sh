#!/usr/bin/env bash
# A worker has a file limit of 1,024, and a client opens 1,100 connections, each of which stays idle after one request.
# Expected: every request is answered, and the worker keeps descriptors for its batch log. CONTROL=1 opens 300.
source "$(dirname "$0")/lib.sh"
base_port=$(find_free_ports)
prlimit --nofile=1024 septet devnet up --base-port "$base_port" >/dev/null || abort_setup 'septet devnet up'
worker_pid=$(pgrep -f "$SEPTET_DEVNET_DIRECTORY/bank-1 --role worker") || abort_setup 'no worker found'
ulimit -Sn 2048 || abort_setup 'the file limit is below 2,048'
peak_count=$(python3 - $((base_port + 8)) "$worker_pid" $((${CONTROL:-0} ? 300 : 1100)) <<'PYTHON'
import http.client, os, sys
port, worker_pid, connection_count = map(int, sys.argv[1:])
connections = [http.client.HTTPConnection("127.0.0.1", port, timeout=120) for _ in range(connection_count)]
peak_count = 0
for connection in connections:
    connection.request("GET", "/v1/checkpoint")
    connection.getresponse().read()
    peak_count = max(peak_count, len(os.listdir(f"/proc/{worker_pid}/fd")))
    if peak_count > 1000:
        break
print(peak_count)
PYTHON
) || abort_setup 'a request failed'
((peak_count < 900)) || record_failure "the worker has $peak_count of its 1,024 descriptors open"
report_result "the worker had at most $peak_count descriptors open"
