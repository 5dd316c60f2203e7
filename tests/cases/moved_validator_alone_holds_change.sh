#!/bin/bash
# When five banks replace a bank's addresses, "other banks and wallets adopt them".
# Bank 3 publishes a new validator port while banks 6 and 7 are stopped. Banks 1, 2, 4 and 5 then stop, which makes bank 3
# the only reachable holder of the change, as the loss of its last checkpoint signature would.
# Expected: bank 6 learns the change from bank 3. CONTROL=1 publishes the unchanged port.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

start_consortium
bank_directory=$(get_bank_directory 3)
old_address=127.0.0.1:$((base_port + 20)) new_address=127.0.0.1:$((base_port + 80))
if [[ ${CONTROL-} == 1 ]]; then new_address=$old_address; fi
sed -i "s/\"$old_address\"/\"$new_address\"/" "$bank_directory"/{bank.toml,descriptor.json}
run_at_bank 3 resolution propose member --addresses "$bank_directory/descriptor.json" --output member.json >/dev/null ||
    abort_setup 'cannot propose the addresses'
resolution_id=$(run_at_bank 1 resolution show member.json --json | jq -r .id)
for bank in 1 2 4 5 6; do
    run_at_bank "$bank" resolution approve member.json --expected-id "$resolution_id" >/dev/null || abort_setup "bank $bank cannot approve"
done
stop_bank 6 7
# Only bank 3 is certain to obtain the certificate, so its epoch decides the set-up and the submission's status does not.
run_at_bank 1 resolution submit member.json >/dev/null
wait_until 120 has_committee_epoch 3 1 || abort_setup 'bank 3 has not reached committee epoch 1'

stop_bank 1 2 4 5
start_bank 6
if ! wait_until 20 has_committee_epoch 6 1; then
    sed -i "s/\"$old_address\"/\"$new_address\"/" "$(get_bank_directory 6)/bank.toml"
    wait_until 120 has_committee_epoch 6 1 || abort_setup "bank 6 lacks the change although its bank.toml has $new_address"
    record_failure "bank 6 learned the change only after an edit of its bank.toml to $new_address"
fi
report_result 'bank 6 learned the change from bank 3'
