#!/usr/bin/env bash
# A bank that has lost its disk is ready only once it has its whole history again.
# Bank 2 loses its disk and the archive in `directory`, and restores its store, with or without the consensus log.
# Expected: its validator is not ready until the refill, even after a restart. CONTROL=1 keeps the archive.
source "$(dirname "$0")/support/storage_helpers.sh"
source "$(dirname "$0")/lib.sh"
get_readiness() { send_request "http://$(get_setting 2 metrics_listen)/ready" "$@"; }
has_settled() { get_readiness --fail || [[ $(get_readiness) == 'it settles payments, but is still waiting for its archive'* ]]; }
start_devnet
septet devnet down >/dev/null
configure_archive 2 2 4096
sed -i "s|^segment_size = .*|&\ndirectory = \"$PWD/volume\"|" "$(get_bank_directory 2)/bank.toml"
start_all_roles
wait_until 300 is_metric_at_least 2 septet_archive_height 1 || abort_setup 'bank 2 archives nothing'
remove_consensus_log() { find "$(get_bank_directory 2)/data/validator" -mindepth 1 -maxdepth 1 ! -name ledger -exec rm -r {} +; }
run_rejoin() { septet recovery rejoin --directory "$(get_bank_directory 2)"; }
for restore in run_rejoin remove_consensus_log; do
    stop_role 2 validator
    [[ ${CONTROL-} == 1 ]] || rm -r volume/*/*
    "$restore" || abort_setup "$restore"
    for start_number in 1 2; do
        stop_role 2 validator
        start_role 2 validator
        wait_until 300 has_settled || abort_setup "bank 2 does not catch up: $(get_readiness)"
        if [[ ${CONTROL-} != 1 ]] && get_readiness --fail; then record_failure "bank 2 is ready at start $start_number after $restore"; fi
    done
    [[ ${CONTROL-} == 1 ]] || echo refill >"$(echo volume/*)/probe"
    wait_until 300 get_readiness --fail || record_failure "bank 2 does not become ready: $(get_readiness)"
done
report_result 'bank 2 is ready only with its history'
