#!/usr/bin/env bash
# A bank pays by file. Its treasurer leaves a gap between two periods, ignores a failed export, returns a payout that a
# file has, downloads that file again, and passes --replace with a stored period and with a replaced file.
# Expected: each payout is in one file or returned, the return names the file, and no MsgId gets other content.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/console_records.sh"
source "$support_directory/books_lib.sh"

get_message_id() { grep -o '<MsgId>[^<]*' "$1" | cut -d'>' -f2; }
list_payments() { grep -o '<EndToEndId>[^<]*' "$@" | cut -d'>' -f2 | xargs; }
pay_out() { wait_until 30 septet customer pay-out "${references[$1]}" || abort_setup "payout $1 failed"; }

start_file_paying_devnet
create_wallet customer 10.00
references=()
for amount in 1.00 2.00 3.00; do
    references+=("$(withdraw_amount customer "$amount")") || abort_setup 'the withdrawal failed'
done

pay_out 0
first_start=$(get_period_end)
pay_out 1
first_end=$(get_period_end)
export_period "$first_start" "$first_end" first.xml
[[ $(list_payments first.xml) == "${references[*]:0:2}" ]] || record_failure 'no file has the payout in the gap'
message_id=$(get_message_id first.xml)
export_period "$first_start" "$first_end" repeated.xml
cmp first.xml repeated.xml || record_failure 'a repeated download differs'
iban=DE02120300000000202051 export_period "$first_start" "$first_end" other-account.xml
[[ ! -e other-account.xml ]] || record_failure "$message_id is released with two debtor accounts"

pay_out 2
second_end=$(get_period_end)
worker_id=$(get_process_id 1 worker)
kill -STOP "$worker_id"
septet books payout-file --from "$first_end" --until "$second_end" --debtor-account "$iban" --output second.xml &&
    abort_setup 'the export succeeded without a worker'
kill -CONT "$worker_id"
export_period "$second_end" "$(get_period_end)" skipping.xml
grep -q 'never downloaded' export-error.txt || record_failure 'the treasurer is not told of the failed export'
export_period "$first_end" "$second_end" second.xml
[[ $(list_payments second.xml) == "${references[2]}" ]] || record_failure 'the repeated export lacks its payout'

claim=$(run_wallet customer return-claim "${references[1]}" --json | jq -er .return_claim) || abort_setup 'return-claim'
if septet customer return "$claim" --confirm-unpaid 2>refusal.txt || ! grep -q "$message_id" refusal.txt; then
    record_failure "the return does not name $message_id"
else
    septet customer return "$claim" --unpaid-file "$message_id" || record_failure 'the confirmed return failed'
fi
run_as checker customer requests | grep "$message_id" || record_failure "the checker is not told of $message_id"
request_number=$(run_as checker customer requests --json | jq -er '.items[0].request_number') || abort_setup 'no request'
run_as checker customer approve "$request_number" || abort_setup 'the approval failed'
export_period "$first_start" "$first_end" changed.xml
[[ ! -e changed.xml ]] || record_failure "$message_id is released with other content, or with a returned payout"

# The payment system has rejected the first file.
replace_file() { septet books payout-file --from "$1" --until "$2" --debtor-account "$iban" --replace "$message_id" --output "$3"; }
! replace_file "$first_end" "$second_end" ignored.xml || record_failure '--replace succeeds with a file that lacks the payouts'
third_end=$(get_period_end)
wait_until 30 replace_file "$second_end" "$third_end" replacement.xml
replace_file "$second_end" "$third_end" repeated-replacement.xml
cmp replacement.xml repeated-replacement.xml || record_failure 'a repeated replacement differs'
is_replacement_refused() { replace_file "$third_end" "$1" stale.xml 2>&1 | grep -q 'has no payouts left'; }
wait_until 30 is_replacement_refused "$(get_period_end)" || record_failure "--replace accepts $message_id twice"
[[ $(list_payments replacement.xml) == "${references[0]}" && $(get_message_id replacement.xml) != "$message_id" ]] ||
    record_failure 'the replacement does not have exactly the remaining payout under a new id'
export_period "$first_start" "$first_end" replaced.xml
[[ ! -e replaced.xml ]] || record_failure 'the replaced file is released again'
report_result 'each payout is in one file or returned'
