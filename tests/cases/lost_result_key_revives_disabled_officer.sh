#!/bin/bash
# An anchored revocation survives a restore.
# Bank 1 replaces its result key, and an administrator then disables checker-1. The machine is lost with the new key.
# The operator restores the older key and console backups, and replaces the lost result key.
# Expected: checker-1 cannot sign in.
# CONTROL=1 disables checker-1 before the first replacement.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

# Stages a new result key at bank 1 with the resolution file $1.
propose_result_key() { run_at_bank 1 resolution propose member --keys result --output "$1" >/dev/null || abort_setup "propose $1"; }
disable_checker() { run_as_officer 1 administrator officer disable checker-1 || abort_setup 'officer disable'; }

start_consortium
bank_directory=$(get_bank_directory 1)
run_at_bank 1 console backup --output "$PWD/console.backup" >/dev/null &&
    run_at_bank 1 key backup --output keys.backup >/dev/null || abort_setup 'cannot make the backups'
if [[ ${CONTROL-} == 1 ]]; then disable_checker; fi
propose_result_key first.json
commit_resolution first.json 2 3 4 5 6 && wait_for_epoch 1 1 2 3 4 5 6 7 || abort_setup 'the first replacement'
if [[ ${CONTROL-} != 1 ]]; then disable_checker; fi

stop_bank 1
rm -r "$bank_directory"/{console,secrets/console}
run_at_bank 1 key restore keys.backup --role console &&
    run_at_bank 1 console restore "$PWD/console.backup" || abort_setup 'cannot restore the backups'
propose_result_key second.json
commit_resolution second.json 2 3 4 5 6 && wait_for_epoch 2 2 3 4 5 6 7 || abort_setup 'the second replacement'
cp "$(get_bank_directory 2)/committees.bin" "$bank_directory/"
start_bank 1
wait_for_epoch 2 1 || abort_setup "bank 1 is not ready: $(tail -n 3 bank-1.log)"

credentials_path=$bank_directory/officers/checker-1.json
code=$(oathtool --totp -b --now "@$(($(date +%s) + 30))" "$(jq -r .totp_secret "$credentials_path")")
if printf '%s\n%s\n' "$(jq -r .password "$credentials_path")" "$code" |
    septet officer sign-in checker-1 --url "http://127.0.0.1:$((base_port + 3))" --credentials token.json; then
    septet customer requests --credentials token.json && record_failure 'the disabled checker-1 signs in'
fi
report_result 'checker-1 stays disabled'
