#!/usr/bin/env bash
# A console exports a payout file, whose download fails, and a restart after five lost disks loses the period's anchor.
# A standby database exports the payout in another period. The first database returns, and repeats its download.
# Expected: the standby needs a checker's finding first, that download lacks the payout, and the payout is uncertain.
# So is a second payout, of which the restart has lost the note and the standby has no record.
# Requires curl.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

iban=DE89370400440532013000
# Writes the payouts until the Unix time $1 to the file $2.
export_payouts() {
    septet books payout-file --from 2020-01-01 --until "$(date -u -d "@$1" +%FT%TZ)" --debtor-account "$iban" --output "$2"
}
create_backup() { run_at_bank 1 console backup --output "$1" >/dev/null || abort_setup "cannot create the backup $1"; }
restore_backup() { run_at_bank 1 console restore "$1" >/dev/null || abort_setup "cannot restore the backup $1"; }
provision_maker() {
    rm "$SEPTET_CREDENTIALS"
    run_at_bank 1 officer provision maker-1 --role maker --url "http://127.0.0.1:$((base_port + 3))" >/dev/null ||
        abort_setup 'cannot provision the maker'
}

start_devnet
septet devnet down >/dev/null
sed -i '/^\[console\]$/a pays_by_file = true' "$(get_bank_directory 1)/bank.toml"
start_bank {1..7}
wait_for_banks {1..7} || abort_setup 'the banks are not ready'
create_wallet customer 10.00
reference=$(run_wallet customer withdraw --amount 1 --beneficiary "$iban" --json | jq -er .reference) ||
    abort_setup 'the withdrawal failed'
second_reference=$(run_wallet customer withdraw --amount 2 --beneficiary "$iban" --json | jq -er .reference) ||
    abort_setup 'the second withdrawal failed'
wait_until 60 septet customer pay-out "$reference" || abort_setup 'the payout failed'
end_seconds=$(($(date +%s) + 1))
create_backup standby
stop_surviving_banks
wait_until 60 export_payouts "$end_seconds" first.xml || abort_setup 'the first database exports no file'
create_backup primary
wait_until 60 septet customer pay-out "$second_reference" || abort_setup 'the second payout failed'

stop_bank {1..5}
for bank in {1..5}; do rm -r "$(get_bank_directory "$bank")/data"; done
restore_backup standby
restart_ledger 1
provision_maker
! septet customer pay-out "$second_reference" || record_failure "the standby pays $second_reference without a finding"
is_export_decided() { export_payouts "$1" "$2" 2>error.txt || grep -q 'no payout from' error.txt; }
wait_until 60 is_export_decided $((end_seconds + 1)) unchecked.xml || abort_setup "the export failed: $(<error.txt)"
if grep -qs "$reference" unchecked.xml; then
    record_failure "the standby repeats the payout of $reference without a finding"
    report_result
fi
run_at_bank 1 officer provision checker-1 --role checker --url "http://127.0.0.1:$((base_port + 3))" \
    --credentials checker.json >/dev/null || abort_setup 'cannot provision the checker'
septet customer complete-payout "$reference" --finding not_sent --credentials checker.json
wait_until 60 export_payouts $(($(date +%s) + 2)) standby.xml || abort_setup 'the standby exports no file'
grep -q "$reference" standby.xml || abort_setup "the standby's file lacks $reference"

stop_bank 1
restore_backup primary
start_bank 1
wait_for_banks 1 || abort_setup 'bank 1 is not ready'
provision_maker
wait_until 60 is_export_decided "$end_seconds" repeated.xml || abort_setup "the repeated export failed: $(<error.txt)"
! grep -qs "$reference" repeated.xml || record_failure "two files have the payout of $reference"
states=$(septet customer open-payouts --json | jq -c '[.items[].state]')
[[ $states == '["uncertain","uncertain"]' ]] || record_failure "the open payouts are $states, expected two that are uncertain"
report_result 'only one file has the payout'
