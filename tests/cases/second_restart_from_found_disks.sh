#!/usr/bin/env bash
# Five disks are missing, so a restart loses their newest blocks. A deposit follows. The operators then find the disks,
# and restart again from the bank directories of before, so the second root is higher and the first restart is lost.
# Expected: the console submits that deposit again.
# Requires curl.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

has_balance() { [[ $(sync_balance saver) == "$1" ]]; }

start_consortium
create_wallet saver 100
stop_surviving_banks
# These are payments, which no console submits again. They take more sequence numbers than the first restart's entries.
for index in {1..24}; do
    run_wallet saver withdraw --amount 1 --beneficiary 'DE89 3704 0044 0532 0130 00' --id "found-$index" >/dev/null ||
        abort_setup 'a withdrawal failed'
done
found_entry_count=$(get_checkpoint_field 1 entry_count)
for bank in {1..5}; do
    wait_until 60 has_checkpoint_field_above "$bank" entry_count $((found_entry_count - 1)) || abort_setup "bank $bank is behind"
done
stop_bank {1..5}
for bank in {1..5}; do mv "$(get_bank_directory "$bank")/data" "found-$bank"; done
restart_ledger 1

septet customer deposit --account "$(get_address saver)" --amount 50 --reference WIRE-2 >/dev/null ||
    abort_setup 'the deposit failed'
(($(get_checkpoint_field 1 entry_count) < found_entry_count)) || abort_setup 'the deposit is above the second root'

stop_bank {1..7}
for bank in {1..7}; do rm -r "$(get_bank_directory "$bank")"/{data,committees.bin}; done
for bank in {1..5}; do mv "found-$bank" "$(get_bank_directory "$bank")/data"; done
restart_ledger 2

wait_until 60 has_balance 126.00 || record_failure "the saver has $(sync_balance saver), expected 126.00"
report_result 'the console has submitted the deposit that the second restart lost'
