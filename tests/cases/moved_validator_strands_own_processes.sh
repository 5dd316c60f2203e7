#!/bin/bash
# When five banks replace a bank's addresses, "every process of every bank restarts itself".
# Bank 3 edits its bank.toml and publishes a new validator port. Its worker is paused from 3 s before the commit until
# just after it. Expected: the worker learns the change and becomes ready. CONTROL=1 publishes the unchanged port.
# REPEAT_COUNT=N moves the validator up to N times without any pause.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

find_worker_pid() {
    local pid
    for pid in $(cat /proc/"$(<bank-3.pid)"/task/*/children); do
        if tr '\0' ' ' <"/proc/$pid/cmdline" | grep -q -- '--role worker'; then echo "$pid"; fi
    done
}

start_consortium
bank_directory=$(get_bank_directory 3)
old_address=127.0.0.1:$((base_port + 20))
for epoch in $(seq "${REPEAT_COUNT:-1}"); do
    new_address=127.0.0.1:$((base_port + 80 + epoch % 2))
    if [[ ${CONTROL-} == 1 ]]; then new_address=$old_address; fi
    sed -i "s/\"$old_address\"/\"$new_address\"/" "$bank_directory"/{bank.toml,descriptor.json}
    run_at_bank 3 resolution propose member --addresses "$bank_directory/descriptor.json" --output "member-$epoch.json" \
        >/dev/null || abort_setup 'cannot propose the addresses'
    worker_pid=$(find_worker_pid)
    if [[ -z ${REPEAT_COUNT-} ]]; then kill -STOP "$worker_pid"; sleep 3; else sleep "$((RANDOM % 2)).$((RANDOM % 10))"; fi
    commit_resolution "member-$epoch.json" 1 2 4 5 6 >/dev/null && wait_for_epoch "$epoch" 1 2 4 5 6 7
    commit_status=$?
    kill -CONT "$worker_pid"
    ((commit_status == 0)) || abort_setup 'cannot commit the resolution'
    sleep 1
    if ! wait_for_banks 3; then
        run_at_bank 3 bank status | grep '^bank'
        record_failure "bank 3 is not ready 60 s after change $epoch moved its validator to $new_address"
        break
    fi
    old_address=$new_address
done
report_result 'every process of bank 3 followed the change'
