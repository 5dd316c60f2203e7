#!/usr/bin/env bash
# Bank 3 replaces its decryption key and reshares. It then restores a backup from before, beside the running custodian.
# Expected: the custodian destroys the old key again.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

start_devnet
old_key_path=$(get_bank_directory 3)/secrets/custodian/decryption.key
{ run_at_bank 3 key backup --output old.backup && run_at_bank 3 key generate &&
    run_at_bank 3 key backup --output keys.backup &&
    run_at_bank 3 key propose --backup keys.backup --output replace.json && commit_resolution replace.json {1..5} &&
    run_at_bank 3 resolution propose reshare --output reshare.json && commit_resolution reshare.json {1..5} &&
    wait_until 120 test ! -e "$old_key_path"; } >/dev/null || abort_setup 'cannot replace the key'
run_at_bank 3 key restore old.backup | grep -F "$old_key_path" || abort_setup 'key restore'
wait_until 60 test ! -e "$old_key_path" || record_failure 'the destroyed key is back'
report_result 'the custodian destroyed the restored key'
