#!/usr/bin/env bash
# One officer is told to pay a withdrawal, even after a restore.
# The console completes a payout and crashes, and the maker does not get the response. On a standby, a checker finds
# that the money was not sent, and pays. The first console returns, and the maker repeats `pay-out`, as documented.
# Expected: the maker is not told to send the money.
# CONTROL=1 moves the standby's backup to the first machine before its console starts.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/console_records.sh"

start_devnet
create_wallet customer 100.00
run_wallet customer withdraw --amount 50.00 --beneficiary 'DE89 3704 0044 0532 0130 00' --json >withdrawal.json || abort_setup 'withdraw'
claim=$(jq -r .withdrawal_claim withdrawal.json)
create_backup backup
# Discarding the output stands for the lost response.
septet customer pay-out "$claim" >/dev/null || abort_setup 'the first pay-out'
stop_console KILL

start_standby maker checker
septet customer pay-out "$claim" --credentials maker-2.json
reference=$(septet customer open-payouts --json --credentials checker-2.json | jq -r '.items[0].reference')
septet customer complete-payout "$reference" --finding not_sent --credentials checker-2.json || abort_setup 'the finding'
septet console backup --directory standby --output standby-backup >/dev/null || abort_setup 'console backup'
stop_standby

if [[ ${CONTROL-} == 1 ]]; then septet console restore standby-backup >/dev/null || abort_setup 'console restore'; fi
start_console
renew_token maker
septet customer pay-out "$claim" 2>&1 | tee answer.txt
grep -q "already paid out" answer.txt || grep -q "cannot tell" answer.txt || abort_setup "unexpected answer: $(<answer.txt)"
grep -q 'differs from its anchor' console-1.log && echo 'The console has noticed the foreign anchor.'
if grep -q 'send it now' answer.txt; then record_failure 'checker-2 was told to pay, and maker-1 is then told "you alone ... send it now"'; fi
report_result 'the maker was not told to pay'
