#!/usr/bin/env bash
# A bank deposits 1000.00, and another account pays 50.00. A court then freezes the account, holds all of it, and orders a
# statement. CONTROL=1 leaves the freeze out.
# Expected: the hold catches the deposit before any sync, and the payment after one. The statement has both, and the seizure.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/orders_lib.sh"
start_devnet
create_wallet debtor 1000
create_wallet court
create_wallet payer 100
debtor=$(get_account_id debtor)
run_wallet payer pay "$(get_address debtor)" --amount 50 >/dev/null || abort_setup 'the payment'
[[ -n ${CONTROL-} ]] || execute_order CASE-1 freeze "$debtor" >/dev/null || abort_setup 'the freeze'
hold_id=$(execute_order CASE-1 hold "$debtor" --amount 1050 --urgent):0 || abort_setup 'the hold'
seize_amount() {
    execute_order "$1" balances "$debtor" >/dev/null || abort_setup 'the balance order'
    execute_order "$1" seize "$debtor" --hold "$hold_id" --amount "$2" --court-account "$(get_account_id court)" >/dev/null ||
        record_failure "the seizure of $2 is refused: $(run_order 1 maker holds "$debtor" --json | jq -c '.items[0].caught')"
}
seize_amount CASE-2 1000
has_absorbed_notes() { run_wallet debtor sync --json | jq -e '.balance.note_count == 0'; }
wait_until 120 has_absorbed_notes || record_failure 'the wallet does not absorb the payment'
seize_amount CASE-3 50

statement_id=$(execute_order CASE-1 statement "$debtor" --first-day "$(date -d yesterday +%F)" --last-day "$(date -d tomorrow +%F)" \
    --recipients 1,2,3) || abort_setup 'the statement'
run_order 1 maker result "$statement_id" | tee statement.txt
grep -qE 'at least 0.00 EUR +at least 1050.00 EUR +1050.00 EUR +at least 0.00 EUR +lower bound' statement.txt ||
    record_failure "the totals are $(sed -n 2p statement.txt | cut -c 65- | tr -s ' ')"
grep -q 'until the payee.s wallet has absorbed it' statement.txt || record_failure 'the statement does not say what it can lack'
run_order 1 maker download "$statement_id" evidence --output statement.bundle >/dev/null || abort_setup 'the download'
actual=$(PYTHONPATH=${VERIFIER_SOURCE:-$support_directory/../../../tools/python-verifier/src} python3 -B -c \
    'from septet_verifier.cli import main; main()' evidence statement.bundle --genesis "$genesis_path" | jq -Sc '.accounts[0].rows')
[[ $actual == "$(run_order 1 maker result "$statement_id" --json | jq -Sc '[.rows.items[].row]')" ]] ||
    record_failure "the Python verifier has other rows: $actual"
report_result 'the deposit and the payment were seized, and are in the statement'
