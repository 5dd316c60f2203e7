#!/bin/bash
# A reference is credited once, also after a restore and a new result key.
# Bank 1 loses its result key, replaces it as documented, and credits CASH-2 on the empty console. The old key backup
# then turns up. The operator restores both key backups and the old console, and a maker repeats CASH-2.
# Expected: the repetition credits nothing.
# CONTROL=1 restores before the empty console has served.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

# Stages a new result key at bank 1 with the resolution file $1.
propose_result_key() { run_at_bank 1 resolution propose member --keys result --output "$1" >/dev/null || abort_setup "propose $1"; }
make_deposit() { septet customer deposit --account "$(get_address alice)" --amount 500.00 --reference CASH-2 "$@"; }
start_first_bank() {
    start_bank 1
    rm -r "$bank_directory/officers"
    wait_for_epoch 1 1 && provision_officers 1 $((base_port + 3)) || abort_setup "bank 1 is not ready: $(tail -n 3 bank-1.log)"
}

start_consortium
bank_directory=$(get_bank_directory 1)
create_wallet alice 1.00
run_at_bank 1 key backup --output old-keys.backup >/dev/null || abort_setup 'key backup'
stop_bank 1
rm "$bank_directory/secrets/console/result.key"
mv "$bank_directory/console" old-console
propose_result_key member.json
run_at_bank 1 key backup --output new-keys.backup >/dev/null || abort_setup 'the key backup of step 2'
commit_resolution member.json 2 3 4 5 6 && wait_for_epoch 1 2 3 4 5 6 7 || abort_setup 'the replacement'
cp "$(get_bank_directory 2)/committees.bin" "$bank_directory/"
if [[ ${CONTROL-} != 1 ]]; then
    start_first_bank
    make_deposit --confirm-new-deposit || abort_setup 'the first deposit'
    stop_bank 1
    # `key restore` asks for this move.
    mv "$bank_directory/secrets/console/result.key" moved-result.key
fi

run_at_bank 1 key restore old-keys.backup && run_at_bank 1 key restore new-keys.backup &&
    run_at_bank 1 console restore "$PWD/old-console" || abort_setup 'cannot restore the backups'
start_first_bank
if [[ ${CONTROL-} == 1 ]]; then make_deposit --confirm-new-deposit || abort_setup 'the first deposit'; fi
answer=$(make_deposit --confirm-new-deposit --json)
[[ $(jq .is_repeat <<<"$answer") == true ]] || record_failure "expected is_repeat, got: $answer"
balance=$(sync_balance alice)
[[ $balance == 501.00 ]] || record_failure "the balance is $balance, expected 501.00"
report_result 'CASH-2 was credited once'
