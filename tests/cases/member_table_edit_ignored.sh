#!/bin/bash
# docs/operator-guide.md#one-role-per-machine: "To add a worker or change an address, edit its table and
# your [[member]] table in bank.toml, and ask the other banks to change their [[member]] table for your bank."
# Bank 3 publishes its addresses by a resolution. Later it moves its worker by that manual procedure.
# Expected: the other banks use the edited address and bank 3 becomes ready, or they refuse the edited bank.toml.
# CONTROL=1 commits a resolution that changes only the name.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

start_consortium
changes=(--addresses "$(get_bank_directory 3)/descriptor.json")
if [[ ${CONTROL-} == 1 ]]; then changes=(--name 'Renamed Bank 3'); fi
run_at_bank 3 resolution propose member "${changes[@]}" --output member.json >/dev/null &&
    commit_resolution member.json 1 2 3 4 5 && wait_for_epoch 1 1 2 3 4 5 6 7 || abort_setup 'cannot commit the resolution'

old_address=127.0.0.1:$((base_port + 27)) new_address=127.0.0.1:$((base_port + 87))
stop_bank 1 2 3 4 5 6 7
sed -i "s/\"$old_address\"/\"$new_address\"/" "$SEPTET_DEVNET_DIRECTORY"/bank-?/bank.toml
run_at_bank 1 committee show >/dev/null || report_result 'the edited bank.toml is refused'
start_bank 1 2 3 4 5 6 7
wait_for_banks 1 2 4 5 6 7 || abort_setup 'the other banks are not ready'
if ! READY_TIMEOUT_S=45 wait_for_banks 3; then
    run_at_bank 3 bank status
    record_failure "bank 3 is not ready 45 s after every bank.toml has changed its worker to $new_address"
fi
report_result 'the other banks use the edited address'
