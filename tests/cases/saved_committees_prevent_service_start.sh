#!/usr/bin/env bash
# The committees.bin of a mailbox host is unusable, as after damage or an all-bank restart that has lost a change.
# Expected: the host starts from its network file, and replaces the saved file. Relays read it with the same function.
# CONTROL=1 leaves the file out.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/mailbox_store_lib.sh"

create_stopped_devnet
[[ ${CONTROL-} == 1 ]] || echo damaged >"$host_directory/committees.bin"
is_file_replaced() { ! grep -qs damaged "$host_directory/committees.bin"; }
start_host || record_failure "the host does not start: $(tail -n 1 host.log)"
((${#failures[@]})) || wait_until 30 is_file_replaced || record_failure 'the unusable file remains'
report_result 'the host starts'
