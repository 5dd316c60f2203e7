#!/bin/bash
# Each role runs alone with only its secrets, also at a bank's new operator.
# A successor follows "Replace a bank" and "One role per machine": it writes its resolution, copies bank.toml and
# genesis.json to the custodian's machine, and moves secrets/custodian there. The resolution then commits.
# Expected: the custodian fetches the change from its validator and becomes ready.
# CONTROL=1 also copies descriptor.json, which the guide does not list.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

start_role() { septet bank run --directory "$1" --role "$2" </dev/null >>"$2.log" 2>&1 & child_pids+=($!); }

start_consortium
bank_directory=$(get_bank_directory 3)
stop_bank 3
create_successor 3 $((base_port + 80)) &&
    run_at_bank 3 resolution propose successor --output successor.json >/dev/null || abort_setup 'cannot create the successor'
sleep 1
stop_bank 3
mkdir -p custodian-machine/secrets
cp "$bank_directory"/{bank.toml,genesis.json} custodian-machine
mv "$bank_directory/secrets/custodian" custodian-machine/secrets
if [[ ${CONTROL-} == 1 ]]; then cp "$bank_directory/descriptor.json" custodian-machine; fi
for role in validator worker console; do start_role "$bank_directory" "$role"; done
commit_resolution successor.json 1 2 4 5 6 && wait_for_epoch 1 1 2 3 4 5 6 7 || abort_setup 'cannot commit the resolution'
start_role custodian-machine custodian
wait_until 30 septet bank status --directory custodian-machine || record_failure "the custodian is not ready: $(tail -1 custodian.log)"
report_result 'the custodian is ready on its own machine'
