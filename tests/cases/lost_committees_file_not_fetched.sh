#!/bin/bash
# docs/operator-guide.md#the-banks-directory, on a lost committees.bin: "A running bank fetches it."
# Bank 3 replaces its consensus key, and then loses the file while it runs.
# Expected: the file comes back, at the latest after a restart, and the bank is ready.
# CONTROL=1 replaces the key of bank 2 instead.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

start_consortium
proposing_bank=3
if [[ ${CONTROL-} == 1 ]]; then proposing_bank=2; fi
run_at_bank "$proposing_bank" resolution propose member --keys consensus --output member.json >/dev/null 2>&1 &&
    commit_resolution member.json 1 2 4 5 6 && wait_for_epoch 1 1 2 3 4 5 6 7 || abort_setup 'cannot replace the key'
rm "$(get_bank_directory 3)/committees.bin"
if ! wait_until 15 has_committee_epoch 3 1; then
    run_at_bank 3 committee show | head -1
    run_at_bank 3 resolution show-rules
fi
stop_bank 3
start_bank 3
wait_for_epoch 1 3 || record_failure "bank 3 does not start: $(tail -1 bank-3.log | sed "s|$work_directory/||")"
report_result 'bank 3 fetched committees.bin'
