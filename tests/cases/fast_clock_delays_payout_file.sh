#!/usr/bin/env bash
# A bank pays by file, and its console's clock is an hour fast while a maker records a payout. Requires faketime.
# Expected: the pain.001 file of the period in which the payout was really recorded has it.
# CONTROL=1 keeps the correct clock.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/console_records.sh"

iban=DE89370400440532013000
has_period_ended() { (($(septet books positions --json | jq .time_ms) >= end_seconds * 1000)); }

library=$(faketime -m now printenv LD_PRELOAD) || abort_setup 'faketime is missing'
start_devnet
create_wallet customer 10.00
reference=$(run_wallet customer withdraw --amount 1 --beneficiary "$iban" --json | jq -er .reference) ||
    abort_setup 'the withdrawal failed'
stop_console
sed -i '/^\[console\]$/a pays_by_file = true' "$SEPTET_BANK_DIRECTORY/bank.toml"
[[ ${CONTROL-} == 1 ]] && offset=+0 || offset=+3600
LD_PRELOAD=$library FAKETIME=$offset FAKETIME_DONT_FAKE_MONOTONIC=1 start_process 1 console
wait_until 60 is_console_ready || abort_setup 'the console is not ready'
answer=$(septet customer pay-out "$reference" 2>&1) || abort_setup "the payout failed: $answer"
[[ $answer == *'Do not pay it by hand'* ]] || record_failure "the maker was told: $answer"
end_seconds=$(($(date +%s) + 2))
wait_until 60 has_period_ended || abort_setup 'block time does not advance'

wait_until 60 septet books payout-file --from 2020-01-01 --until "$(date -u -d "@$end_seconds" +%FT%TZ)" \
    --debtor-account "$iban" --output payouts.xml
grep -qs "$reference" payouts.xml || record_failure "the file lacks the payout of $reference"
report_result 'the file has the payout'
