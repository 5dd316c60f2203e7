#!/usr/bin/env bash
# A restart after five lost disks loses two payments between two wallets. A third wallet has synced meanwhile.
# Expected: it sees a payment that five banks certify after the restart, or its sync fails. CONTROL=1 leaves that first sync out.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

start_consortium
create_wallet payer 1000
create_wallet other 100
create_wallet bystander
request=$(create_request bystander --amount 3)
stop_bank 6 7
for _ in 1 2; do run_wallet payer pay "$(get_address other)" --amount 5 >/dev/null || abort_setup 'a lost payment failed'; done
[[ ${CONTROL-} == 1 ]] || run_wallet bystander sync >/dev/null || abort_setup 'the first sync failed'
stop_bank {1..5}
for bank in {1..5}; do rm -r "$(get_bank_directory "$bank")/data"; done
for bank in {1..7}; do run_at_bank "$bank" recovery restart --epoch 1 >/dev/null || abort_setup 'recovery restart'; done
start_bank {1..7}
wait_for_banks {1..7} || abort_setup 'the banks are not ready'
run_wallet other pay "$request" >/dev/null || abort_setup 'the new payment failed'
run_wallet other pay "$(get_address payer)" --amount 4 >/dev/null || abort_setup 'the second new payment failed'
# A wallet refuses checkpoints below the height that it has seen.
wait_until 600 run_wallet bystander sync
balance=$(run_wallet bystander sync --json | jq -r '.balance.available // empty')
[[ -z $balance || $balance == 3.00 ]] || record_failure "sync succeeds with the balance $balance, expected 3.00"
report_result 'the wallet sees the new payment, or reports an error'
