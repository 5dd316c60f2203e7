#!/bin/bash
# The public files and `septet key restore` rebuild a lost machine.
# A successor makes the key backup of step 1 of "Replace a bank", writes its resolution, and loses its secrets while
# the other banks collect approvals.
# Expected: `septet key restore` restores the keys that descriptor.json lists.
# CONTROL=1 commits the resolution before the loss.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

start_consortium
stop_bank 3
create_successor 3 $((base_port + 80)) && run_at_bank 3 key backup --output keys.backup >/dev/null &&
    run_at_bank 3 resolution propose successor --output successor.json >/dev/null || abort_setup 'cannot create the successor'
if [[ ${CONTROL-} == 1 ]]; then
    commit_resolution successor.json 1 2 4 5 6 && wait_for_epoch 1 3 || abort_setup 'cannot commit the resolution'
fi
stop_bank 3
rm -r "$(get_bank_directory 3)/secrets"
restore_output=$(run_at_bank 3 key restore keys.backup 2>&1) || record_failure "key restore: $restore_output"
report_result 'the successor restored its keys'
