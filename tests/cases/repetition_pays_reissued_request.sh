#!/usr/bin/env bash
# `pay REQUEST --id rent` stays pending, because three banks are down. Two hours later the payment's lifetime and the
# request have expired, and the user repeats the command with a reissued request.
# CONTROL=1 runs `sync` before the repetition.
# Expected: the repetition pays the reissued request.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/wallet_lib.sh"
source "$support_directory/wallet_faults.sh"
start_devnet
create_wallet tenant 500
create_wallet landlord

request=$(create_request landlord --amount 100 --expires-in 30m)
break_quorum
code=$(get_result_code tenant pay "$request" --id rent)
[[ $code == pending ]] || abort_setup "pay without a quorum ended with $code, expected pending: $(<last.err)"

restart_devnet_with_offset +2h landlord
[[ $(sync_balance landlord) == 0.00 ]] || abort_setup 'the first attempt has committed'
if [[ -n ${CONTROL-} ]]; then run_step tenant sync; fi
code=$(get_result_code tenant pay "$(create_request landlord --amount 100)" --id rent)
[[ $code == ok ]] || record_failure "the reissued request failed with $code: $(tail -n 1 last.err)"
report_result 'the reissued request is paid'
