#!/bin/bash
# One bank may create the genesis while the others run `genesis verify`; a freeze waits at most 3 s.
# The creating bank edits a setting that `genesis create` cannot change.
# Expected: `genesis verify` fails, or shows a difference besides the fingerprint, which all seven banks share.
# CONTROL=1 edits anchor_lifetime_ms, which the command prints.
source "$(dirname "$0")/lib.sh"

for bank in {1..7}; do
    septet bank init --directory "directory-$bank" --bank "$bank" --name "Bank $bank" --host "bank-$bank.example" >"bank-$bank.json" ||
        abort_setup 'bank init'
done
septet genesis create --network-name Example --currency EUR --issuance-limit 1000000 bank-*.json >/dev/null &&
    septet genesis verify bank-*.json >expected.txt || abort_setup 'genesis create'
edits=('.freeze_interval_ms = 60000' '.max_clock_skew_ms = 1' '.format_version = 1')
if [[ ${CONTROL-} == 1 ]]; then edits=('.anchor_lifetime_ms = 2000'); fi
for edit in "${edits[@]}"; do
    jq "$edit" genesis.json >edited.json || abort_setup 'jq'
    septet genesis verify --genesis edited.json bank-*.json >actual.txt 2>&1 || continue
    if diff -I '^Fingerprint' expected.txt actual.txt; then record_failure "genesis verify accepts and does not show $edit"; fi
done
report_result 'genesis verify refuses or shows each edit'
