#!/usr/bin/env bash
# A restart after five lost disks loses a payment, and the ledger then grows beyond the lost height and note count.
# Expected: with the current network.json or committee chain, every verifier refuses the lost payment's receipt and
# certificate, and accepts those from before the loss and from after the restart. The latter also verify from genesis.
# Requires curl.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

# Pays the payee, and keeps the receipt in the directory $1 and the certificate in $1.certificate.
pay_payee() {
    run_wallet payer pay "$(get_address payee)" --amount 10 --id "$1" --receipts "$1" --json >"$1.json" &&
        jq -er .certificate "$1.json" >"$1.certificate" || abort_setup "the payment $1 failed"
}
# Runs the verifier $1 on the payment $2, with the network file $3 and the further options "${@:4}".
verify_payment() {
    local genesis; genesis=$(get_bank_directory 1)/genesis.json
    case $1 in
    receipt) septet wallet verify-receipt "$2"/* --network "$3" ;;
    certificate) septet audit certificate "$2.certificate" --genesis "$genesis" "${@:4}" ;;
    python) PYTHONPATH=$support_directory/../../../tools/python-verifier/src python3 -c \
        'from septet_verifier.cli import main; raise SystemExit(main())' certificate "$2.certificate" --genesis "$genesis" "${@:4}" ;;
    esac 2>&1
}

start_consortium
start_services
create_wallet payer 100
create_wallet payee
pay_payee kept
stop_surviving_banks
pay_payee lost
lost_height=$(get_checkpoint_field 1 height)
restart_after_lost_disks 1
create_wallet bystander 5
wait_until 300 has_checkpoint_field_above 1 height "$lost_height" || abort_setup 'the ledger does not advance'

# The payee has not seen the lost block, and learns of the restart only from the import.
run_wallet payee receive lost/* >import.log 2>&1
grep -q 'has lost the block' import.log || record_failure "the import of the lost receipt gives: $(<import.log)"
[[ $(sync_balance payee) == 10.00 ]] || record_failure "the payee has $(sync_balance payee), expected 10.00"
run_wallet payer sync >/dev/null || abort_setup 'the sync of the payer failed'
pay_payee later

cp "$SEPTET_NETWORK" current.json
run_at_bank 1 committee export --network current.json --output committees.bin >/dev/null || abort_setup 'committee export'
for verifier in receipt certificate python; do
    for name in kept later; do
        output=$(verify_payment "$verifier" "$name" current.json --committees committees.bin) ||
            record_failure "the $verifier verifier refuses the payment $name: $output"
    done
    output=$(verify_payment "$verifier" later "$SEPTET_NETWORK") ||
        record_failure "the $verifier verifier refuses the later payment with the genesis alone: $output"
    if output=$(verify_payment "$verifier" lost current.json --committees committees.bin) || [[ $output != *'has lost the block'* ]]; then
        record_failure "for the lost payment, the $verifier verifier prints: $output"
    fi
done
report_result 'the receipts and the certificates agree with the ledger'
