#!/usr/bin/env bash
# Without a request or --id, a repeated command pays again if the earlier one committed over a day ago.
# January's command commits and cannot print its result. The same command runs 31 days later, without a sync before it.
# CONTROL=1 syncs first. The banks and the wallet run under libfaketime.
# Expected: February's command pays.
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
run_wallet "${payment[@]}"
exit_status=$?
balance=$(sync_balance landlord)
if ((exit_status == 0)) && [[ $balance != 200.00 ]]; then
    record_failure "pay exited with status 0 after 31 days, and the landlord has $balance, expected 200.00"
fi
report_result 'the command paid again after 31 days'
