#!/usr/bin/env bash
# Bank 2 submits a resolution while its worker restarts. Meanwhile a change of its console key commits.
# Expected: the submission succeeds once the worker is back. CONTROL=1 replaces the custodian key instead.
# shellcheck source=/dev/null
source "$(dirname "$0")/support/order_helpers.sh"

run_resolution() { septet resolution "${@:2}" --directory "$(get_bank_directory "$1")"; }

# Writes bank 2's resolution "${@:2}" to the file $1, with the approvals of banks 2 to 6.
prepare_resolution() {
    local bank resolution_id
    run_resolution 2 propose "${@:2}" --output "$1" >/dev/null &&
        resolution_id=$(run_resolution 2 show "$1" --json | jq -er .id) || abort_setup "cannot propose $1"
    for bank in {2..6}; do
        wait_until 60 run_resolution "$bank" approve "$1" --expected-id "$resolution_id" ||
            abort_setup "bank $bank cannot approve $1"
    done
}

# The command connects to the validator again after its first query, when it has read the key for the submission.
has_second_connection() { (($(grep -c "htons($(get_port 2 0))" connections.txt) >= 2)); }

start_banks
key=console
[[ ${CONTROL-} != 1 ]] || key=custodian
prepare_resolution limit.json issuance-limit --bank 2 --limit 1000
prepare_resolution member.json member --keys "$key"
stop_role 2 worker
strace -f -e trace=connect -o connections.txt \
    septet resolution submit limit.json --directory "$(get_bank_directory 2)" >submit.log 2>&1 &
submit_pid=$!
wait_until 60 has_second_connection
wait_until 180 run_resolution 3 submit member.json || abort_setup "cannot replace the $key key"
start_role 2 worker
if ! wait "$submit_pid"; then
    record_failure "$(tail -n 1 submit.log)"
    # The workaround is to repeat the command.
    wait_until 180 run_resolution 2 submit limit.json || record_failure 'the repeated submission fails too'
fi
report_result 'the resolution is committed'
