#!/usr/bin/env bash
# All steps of docs/key-management.md#resharing, but the resolution of bank 3 (step 2) commits after the resharing (step 3).
# Bank 3 destroys its older backup once `key status` meets step 4, and later loses its secrets.
# Expected: its remaining backups restore its key share.
# CONTROL=1 commits the resolution of bank 3 before the resharing.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

has_key_epoch() { run_at_bank 3 key status | grep "key epoch $1"; }
meets_step_4() { local status; status=$(run_at_bank 3 key status) && [[ $status == *'key epoch 1'* && $status != *'not in use'* ]]; }

start_consortium
{ run_at_bank 3 key backup --output keys.backup && run_at_bank 3 key generate &&
    run_at_bank 3 key backup --output keys-2.backup &&
    run_at_bank 3 key propose --backup keys-2.backup --output replace.json; } >/dev/null || abort_setup 'step 1'
[[ ${CONTROL-} != 1 ]] || commit_resolution replace.json {1..5} || abort_setup 'step 2'
{ run_at_bank 1 resolution propose reshare --output reshare.json >/dev/null && commit_resolution reshare.json {1..5} &&
    wait_until 120 has_key_epoch 1; } || abort_setup 'step 3'
[[ ${CONTROL-} == 1 ]] || commit_resolution replace.json {1..5} || echo 'The late resolution was refused.'
if wait_until 30 meets_step_4; then rm keys.backup; fi
run_at_bank 3 key status
run_at_bank 3 key backup --output keys-3.backup | head -n 2

stop_bank 3
rm -r "$(get_bank_directory 3)/secrets"
for backup in keys*.backup; do run_at_bank 3 key restore "$backup" >/dev/null || abort_setup "cannot restore $backup"; done
start_bank 3
READY_TIMEOUT_S=40 wait_for_banks 3 ||
    record_failure "bank 3 has no key share after restoring $(echo keys*.backup): $(run_at_bank 3 key status 2>&1 | grep 'current epoch')"
report_result 'the backups restored the key share'
