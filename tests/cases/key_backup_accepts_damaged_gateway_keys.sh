#!/usr/bin/env bash
# The gateway keys and the TLS key of a worker are damaged in turn, as by a full or failing disk.
# Expected: `key backup` refuses each, as docs/key-management.md#backup-and-restore says. CONTROL=1 damages the signing key.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

septet bank init --directory bank --bank 1 --name 'Bank 1' --host bank-1.example >/dev/null || abort_setup 'bank init'
septet key backup --directory bank --output intact.backup >/dev/null || abort_setup 'key backup'
paths=(bank/secrets/worker/{gateway.keys,wallet-api.key})
[[ ${CONTROL-} != 1 ]] || paths=(bank/secrets/worker/signing.key)
for path in "${paths[@]}"; do
    cp -p "$path" original || abort_setup "$path is missing"
    truncate --size 0 "$path"
    ! septet key backup --directory bank --output "${path##*/}.backup" >/dev/null || record_failure "the empty $path was backed up"
    cp -p original "$path"
done
report_result 'key backup refused the damaged keys'
