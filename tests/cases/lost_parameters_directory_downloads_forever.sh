#!/bin/bash
# If `parameters/` is lost, "workers download the keys".
# Bank 3 loses the directory while it runs. Expected: its worker stores the proving key again, after one download.
# CONTROL=1 removes only the directory's files.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

start_consortium
parameters_directory=$(get_bank_directory 3)/parameters
key_path=$(find "$parameters_directory" -name "*.proving-key" -print -quit)
if [[ ${CONTROL-} == 1 ]]; then rm "$key_path"; else rm -r "$parameters_directory"; fi
wait_until 30 test -e "$key_path" ||
    record_failure "no proving key after 30 s and $(grep -c 'downloaded a proving key' bank-3.log) downloads of 12 MB"
grep 'cannot store' bank-3.log | tail -1; run_at_bank 3 bank status
report_result 'the worker has stored the proving key again'
