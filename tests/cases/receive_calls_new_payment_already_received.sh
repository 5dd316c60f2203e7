#!/usr/bin/env bash
# A payee imports the receipt files of two payments that no command has shown yet. A bank has replaced a key after the
# first payment, and the payee has the published network.json. The second is made and imported while both hosts are paused.
# CONTROL=1 leaves the key replacement and the pause out.
# Expected: `receive` reports each payment as new, and only a repeated `receive` as already received.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"
source "$support_directory/wallet_faults.sh"

pay_with_receipt() { run_wallet payer pay "$(get_address payee)" --amount 25 --id "$1" --receipts "$1" >/dev/null || abort_setup "payment $1"; }

# Imports the receipt in the directory $1 twice.
check_import() {
    local expected actual
    for expected in false true; do
        actual=$(run_wallet payee receive "$1"/* --json | jq -n input.was_already_received) || abort_setup "receive of $1"
        [[ $actual == "$expected" ]] || record_failure "$1: was_already_received is $actual, expected $expected"
    done
}

start_devnet
create_wallet payer 100
create_wallet payee
pay_with_receipt key-replacement
if [[ -z ${CONTROL-} ]]; then
    run_at_bank 1 resolution propose member --keys consensus --output member.json >/dev/null 2>&1 &&
        commit_resolution member.json {1..5} >/dev/null && wait_for_epoch 1 {1..7} || abort_setup 'the key replacement'
fi
run_at_bank 1 committee export --network "$SEPTET_NETWORK" >/dev/null || abort_setup 'committee export'
cp "$SEPTET_NETWORK" payee/network.json
check_import key-replacement

[[ -n ${CONTROL-} ]] || signal_devnet_processes STOP 'mailbox run'
pay_with_receipt host-outage
check_import host-outage
signal_devnet_processes CONT 'mailbox run'
report_result 'each first import is reported as new'
