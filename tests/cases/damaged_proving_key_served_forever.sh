#!/usr/bin/env bash
# A bit of bank 3's proving key changes after its start, and before the first download.
# Expected: its worker never serves those bytes, and gets the key from another bank. CONTROL=1 leaves the file intact.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/storage_helpers.sh"
source "$support_directory/console_records.sh"
start_devnet
key_path=$(find "$(get_bank_directory 3)"/parameters -name "*.proving-key" -print -quit)
cp "$key_path" expected
cp --remove-destination expected "$key_path"
[[ ${CONTROL-} == 1 ]] || flip_bit "$key_path" 1000
wait_until 300 send_request --fail --output served "$(get_wallet_url 3)/v1/proving-keys/$(basename "$key_path" .proving-key)" ||
    record_failure 'the worker serves no key'
cmp expected served || record_failure 'the worker has served a damaged key'
report_result 'the worker has served the intact key'
