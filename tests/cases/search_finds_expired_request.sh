#!/usr/bin/env bash
# A request of ten minutes is paid, and both hosts lose their disks. The payee syncs three days later, and scans no output.
# Expected: it notices the loss, and finds the payment by the request's tag. Requires faketime.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/wallet_lib.sh"

has_current_balance() { run_wallet "$1" sync --json | jq -e .balance.is_current; }

start_devnet
create_wallet payer 10
create_wallet payee
run_step payer pay "$(create_request payee --amount 5 --expires-in 10m)"
septet devnet down >/dev/null
rm -r "$SEPTET_DEVNET_DIRECTORY"/host-?/mailboxes || abort_setup 'cannot delete the mailboxes'
LD_PRELOAD=$(faketime -m -f +0 printenv LD_PRELOAD) || abort_setup 'faketime is missing'
export LD_PRELOAD FAKETIME=+3d FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_DISABLE_SHM=1
septet devnet up >/dev/null || abort_setup 'the second septet devnet up'
wait_until 60 has_current_balance payer || abort_setup 'the ledger time did not advance'

available=$(run_wallet payee sync --max-scan-count 0 --json | jq -r .balance.available)
[[ $available == 5.00 ]] || record_failure "the payee has $available, expected 5.00"
report_result 'the payee has the payment'
