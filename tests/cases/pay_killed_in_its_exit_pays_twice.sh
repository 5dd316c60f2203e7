#!/usr/bin/env bash
# An unnamed `pay` gets SIGKILL after its last write, and before it exits. Its caller repeats the interrupted command.
# CONTROL=1 gives the payment an --id.
# Expected: the payee has the amount once.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/wallet_lib.sh"
start_devnet
create_wallet tenant 500
create_wallet landlord
payment=(septet wallet --wallet tenant pay "$(get_address landlord)" --amount 100 --memo Rent ${CONTROL:+--id rent})

strace --output=/dev/null --trace=exit_group --inject=exit_group:error=ENOSYS:signal=KILL "${payment[@]}"
exit_status=$?
((exit_status == 137)) || abort_setup "the first command ended with status $exit_status, expected 137"
"${payment[@]}" || abort_setup 'the repeated command failed'
balance=$(sync_balance landlord)
[[ $balance == 100.00 ]] || record_failure "after the repetition the landlord has $balance, expected 100.00"
report_result 'the repetition of the killed command paid nothing more'
