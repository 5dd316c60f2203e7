#!/usr/bin/env bash
# Without a request or --id, a command that equals an interrupted one of over a day ago may repeat it, or be a new payment.
# January's command commits and cannot print its result. The same command runs 31 days later, without a sync before it.
# CONTROL=1 syncs first. The banks and the wallet run under libfaketime.
# Expected: it fails with possible_duplicate however often it runs, and pays with --id.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/wallet_lib.sh"
faketime_library=$(faketime -m -f +0 printenv LD_PRELOAD) || abort_setup 'faketime is missing'
start_devnet
create_wallet tenant 500
create_wallet landlord

payment=(tenant pay "$(get_address landlord)" --amount 100 --memo Rent)
run_wallet "${payment[@]}" >/dev/full
[[ $(sync_balance landlord) == 100.00 ]] || abort_setup 'the first payment did not commit'

septet devnet down >/dev/null
export LD_PRELOAD=$faketime_library FAKETIME=+31d FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_DISABLE_SHM=1
septet devnet up >/dev/null || abort_setup 'the second septet devnet up'
has_current_balance() { run_wallet landlord sync --json | jq -e .balance.is_current; }
wait_until 30 has_current_balance || abort_setup 'the ledger time did not advance'

if [[ -n ${CONTROL-} ]]; then run_step tenant sync; fi
for _ in 1 2; do
    code=$(run_wallet "${payment[@]}" --json 2>&1 | jq -r .error.code)
    [[ $code == possible_duplicate ]] || record_failure "the error code after 31 days is $code, expected possible_duplicate"
done
balance=$(sync_balance landlord)
[[ $balance == 100.00 ]] || record_failure "the landlord has $balance after the repetitions, expected 100.00"
run_step "${payment[@]}" --id february
balance=$(sync_balance landlord)
[[ $balance == 200.00 ]] || record_failure "the landlord has $balance after the named payment, expected 200.00"
report_result 'only the named command paid again after 31 days'
