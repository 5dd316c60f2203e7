#!/usr/bin/env bash
# A backup holds every key on the machine.
# One bit of decryption.key, and then of approval.key, is flipped on a running bank.
# Expected: `key backup` fails. CONTROL=1 flips a bit of result.key instead.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/console_records.sh"
export SEPTET_BACKUP_PASSPHRASE='test backup passphrase'
start_devnet
if [[ ${CONTROL-} == 1 ]]; then names=(console/result.key); else names=(custodian/decryption.key console/approval.key); fi
for name in "${names[@]}"; do
    path=$SEPTET_BANK_DIRECTORY/secrets/$name
    flip_bit "$path" $(($(stat -c %s "$path") - 1))
    septet key backup --output "${name#*/}.backup" >/dev/null && record_failure "key backup saves the damaged $name"
    septet key status
    flip_bit "$path" $(($(stat -c %s "$path") - 1))
done
report_result 'key backup refuses each damaged key'
