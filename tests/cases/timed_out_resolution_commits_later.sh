#!/bin/bash
# The guide says that "a resolution that the ledger refuses changes nothing".
# Bank 1 submits its new approval key while three banks are stopped, and is told "the resolution is not committed".
# Expected: that stays true when the banks return, or the error says that the resolution may still commit.
# CONTROL=1 stops no bank.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

start_consortium; create_wallet alice
run_at_bank 1 resolution propose approval-key --output key.json >/dev/null || abort_setup 'resolution propose'
for bank in {1..5}; do run_at_bank "$bank" resolution approve key.json >/dev/null || abort_setup 'resolution approve'; done
if [[ ${CONTROL-} != 1 ]]; then stop_bank 5 6 7; fi
run_at_bank 1 resolution submit key.json 2>&1 | tee submit.txt
if [[ ${CONTROL-} != 1 ]]; then start_bank 5 6 7; fi
wait_for_banks {2..7} || abort_setup 'the banks are not ready'
sleep 5
if ! septet customer deposit --account "$(get_address alice)" --amount 1 --reference first 2>error.txt; then
    grep -q 'approval key' error.txt || abort_setup "$(<error.txt)"
    if grep -q 'is not committed' submit.txt && ! grep -q 'may still' submit.txt; then
        record_failure "submit said 'is not committed', but the ledger has replaced the key: $(<error.txt)"
    fi
fi
report_result 'the answer of submit agrees with the ledger'
