#!/usr/bin/env bash
# The console is started with a mistyped TZ, and then with a result key that no committee lists.
# Expected: it exits with status 78, so that systemd leaves it stopped. CONTROL=1 removes the result key instead.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

check_exit_status() {
    env "${@:2}" timeout 30 septet bank run --directory "$(get_bank_directory 3)" --role console </dev/null >console.log 2>&1
    local status=$?
    ((status == 78)) || record_failure "$1: status $status, expected 78: $(tail -n 1 console.log | cut -c 1-80)"
}

start_devnet
septet devnet down >/dev/null
key_path=$(get_bank_directory 3)/secrets/console/result.key
if [[ ${CONTROL-} == 1 ]]; then
    rm "$key_path"
    check_exit_status 'missing result key'
else
    check_exit_status 'unknown time zone' TZ=Europe/Berln
    cp -p "$(get_bank_directory 2)/secrets/console/result.key" "$key_path"
    check_exit_status 'wrong result key'
fi
report_result 'the console exited with status 78'
