#!/usr/bin/env bash
# A wait ends on payment or after wait_seconds, and a call beyond the limit of waits gets 503. With a file limit
# of 1,024, 100 calls wait. Then 1,000 more arrive at once on keep-alive connections.
# Expected: each of the first 100 gets its response. CONTROL=1 sends only 300 more, which still exceeds the limit of waits.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/shop_lib.sh"
start_devnet
create_wallet shop
prlimit --nofile=1024 septet wallet --wallet shop serve --listen "127.0.0.1:$((base_port + 99))" >/dev/null 2>shop.log &
child_pids+=($!)
wait_until 60 has_shop_status .is_ready || abort_setup 'the shop is not ready'
create_sale order 100 >/dev/null || abort_setup 'cannot create the request'
burst_size=1000
[[ ${CONTROL-} != 1 ]] || burst_size=300
ulimit -n 4096
aborted_count=$(python3 - "$((base_port + 99))" "$burst_size" <<'PYTHON'
import socket, sys
token = open("shop/shop-token").read().strip()

def start_wait():
    connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
    connection.sendall(f"GET /v1/requests/order?wait_seconds=10 HTTP/1.1\r\nHost: shop\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
    return connection

waits = [start_wait() for _ in range(100)]
burst = [start_wait() for _ in range(int(sys.argv[2]))]
print(sum(not connection.recv(4096).startswith((b"HTTP/1.1 200", b"HTTP/1.1 503")) for connection in waits))
PYTHON
) || abort_setup 'the client failed'
((aborted_count == 0)) || record_failure "$aborted_count of 100 earlier waits were closed without a response"
report_result 'every earlier wait got its response'
