#!/usr/bin/env bash
# All banks stop, and three of them copy their data to another disk and start without deleting consensus-identity.
# Expected: their validators do not rely on the copies and name the command that resumes the ledger, which loses nothing.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

has_logged_copy() { grep -rqs 'the consensus log is a copy' "bank-$1.log" "$(get_bank_directory "$1")/logs"; }

start_consortium
create_wallet payer 100
create_wallet payee
run_wallet payer pay "$(get_address payee)" --amount 5 >/dev/null || abort_setup 'the payment failed'
stop_bank {1..7}
for bank in {1..3}; do
    mv "$(get_bank_directory "$bank")/data" "original-$bank" && cp -a "original-$bank" "$(get_bank_directory "$bank")/data"
done
start_bank {1..7}
for bank in {1..3}; do
    wait_until 60 has_logged_copy "$bank" || record_failure "bank $bank relies on its copy"
    grep -rhs 'the consensus log is a copy' "bank-$bank.log" "$(get_bank_directory "$bank")/logs" |
        grep -q 'septet recovery restart' || record_failure "bank $bank does not name recovery restart"
done
stop_bank {1..7}
restart_ledger 1
run_wallet payer pay "$(get_address payee)" --amount 5 >/dev/null || record_failure 'the payer cannot pay after the restart'
balance=$(sync_balance payee)
[[ $balance == 10.00 ]] || record_failure "the payee has $balance, expected 10.00"
report_result 'a restart resumes the moved banks with all payments'
