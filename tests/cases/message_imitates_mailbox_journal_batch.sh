#!/usr/bin/env bash
# A host's last write is cut short, and its message contains bytes that look like a batch of the store's journal.
# Expected: "a power loss needs nothing but a restart", so the host starts and discards that write.
# CONTROL=1 writes a random message.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/mailbox_store_lib.sh"

create_stopped_devnet
start_host || abort_setup "the host does not start: $(tail -n 1 host.log)"
# The start tag, no entries, a sequence number, the end tag, XXH3 of nothing, and the trailer.
empty_batch='01 00000000 0900000000000000 03 c294d3380580062d 464a4c03'
[[ ${CONTROL-} != 1 ]] || empty_batch=
[[ $(write_messages 1 "$test_mailbox_id" "$empty_batch") == 200 ]] || abort_setup 'the write failed'
stop_host KILL
truncate --size=$(($(list_batch_end_offsets | tail -n 1) - 1500)) "$host_directory/mailboxes/0.jnl" || abort_setup 'truncate'

start_host || record_failure "the host does not start: $(tail -n 1 host.log)"
((${#failures[@]})) || can_write_message || record_failure 'the host refuses a write'
report_result 'the host starts and stores messages'
