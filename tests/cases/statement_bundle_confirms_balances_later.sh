#!/usr/bin/env bash
# One of a statement's three recipients is down while the banks collect it, and then returns. CONTROL=1 keeps it running.
# Expected: the first bundle calls its balances unconfirmed, and a later one has all three attestations.
source "$(dirname "$0")/support/core_lib.sh"

list_attesting_banks() {
    run_order 4 maker download "$statement_id" evidence --output "$1.bundle" >/dev/null &&
        septet audit verify "$1.bundle" --genesis "$SEPTET_DEVNET_DIRECTORY/genesis.json" --rows "$1.csv" --json |
        jq -c .balance_attesting_banks
}
is_confirmed() { rm -f second.bundle second.csv; [[ $(list_attesting_banks second) == '[4,5,6]' ]]; }
has_result() { run_order 4 maker result "$statement_id"; }

create_stopped_devnet
start_all
create_wallet payer 10.00
[[ ${CONTROL-} == 1 ]] || stop_role 6 custodian
statement_id=$(propose_order 4 CASE-1 statement "$(get_address payer)" --recipients 4,5,6 \
    --first-day "$(date -d yesterday +%F)" --last-day "$(date +%F)") && approve_order "$statement_id" 4 5 6 7 1 ||
    abort_setup 'cannot approve the order'
wait_until 90 has_result || abort_setup 'the statement has no result'
if [[ ${CONTROL-} != 1 ]]; then
    [[ $(list_attesting_banks first) == '[4,5]' ]] && grep -q 'Closing balance (unconfirmed)' first.csv ||
        record_failure 'a bundle with two attestations does not call its balances unconfirmed'
    start_role 6 custodian
fi
wait_until 90 is_confirmed || record_failure 'the bundle lacks the attestation of the bank that has returned'
report_result 'three recipients have attested the balances'
