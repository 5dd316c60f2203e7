#!/usr/bin/env bash
# A failing archive causes no wrong answer, and `request --wait` prints a certified payment.
# The ledger has about 1,200 archived notes. All archives become unavailable, as in an outage of a common provider; no
# process restarts. A payee waits for a new request, and a payer pays it. Nothing of either wallet is archived.
# Expected: the payee's command and bank 1's /v1/tags report the payment. CONTROL=1 leaves the archives available.
source "$(dirname "$0")/support/storage_helpers.sh"
source "$(dirname "$0")/lib.sh"
cat >workload.toml <<'END'
seed = 1
wallet_count = 1_000
preloaded_nullifier_count = 0
preloaded_payment_count = 0
round_trip_ms = 0
retry_timeout_ms = 2_000
deadline_ms = 30_000
phase = [{ duration_s = 6, rate_per_s = 100, arrival = "uniform" }]

[traffic]
payer_zipf_exponent = 0.7
payee_zipf_exponent = 1.1
amount_median = 2_000
amount_sigma = 1.0
entry_bank_weights = [1, 1, 1, 1, 1, 1, 1]
duplicate_fraction = 0.0
double_spend_fraction = 0.0
invalid_proof_fraction = 0.0
END
septet-bench prepare workload.toml --directory devnet --work-directory bench \
    --bank=127.0.0.1{,,,,,,} >/dev/null 2>&1 || abort_setup 'septet-bench prepare'
for bank in 1 2 3 4 5 6 7; do configure_archive "$bank" 2 16384; done
start_services
start_all_roles
septet-bench run workload.toml --network devnet --work-directory bench >bench.log 2>&1 || abort_setup "$(tail -n 3 bench.log)"
height=$(get_metric 1 septet_certified_height)
for bank in 1 2 3 4 5 6 7; do
    wait_until 60 is_metric_at_least "$bank" septet_archive_height "$((height * 2 / 3))" || abort_setup "bank $bank archives too slowly"
done

stop_all_roles() {
    for bank in 1 2 3 4 5 6 7; do for role in console custodian worker validator; do stop_role "$bank" "$role"; done; done
}
# Nothing of the wallets is archived.
stop_all_roles
for bank in 1 2 3 4 5 6 7; do configure_archive "$bank" 604800 16384; done
start_all_roles
create_wallet payer 100
create_wallet payee
# Each sync uses three random banks. Afterwards every worker has its table of paths, as on a ledger in use.
for _ in {1..25}; do run_wallet payer sync >/dev/null || abort_setup 'wallet sync'; done

if [[ ${CONTROL-} != 1 ]]; then
    for bank in 1 2 3 4 5 6 7; do mv "$(get_bank_directory "$bank")/data/archive" "unavailable-archive-$bank"; done
fi
septet wallet --wallet payee request --amount 10 --wait >wait.txt 2>&1 &
wait_pid=$!
child_pids+=("$wait_pid")
has_wait_ended() { ! kill -0 "$wait_pid"; }
wait_until 30 grep -q 'septet:' wait.txt || abort_setup "wallet request: $(<wait.txt)"
# This request makes the worker follow the ledger, and ends after 10 s.
send_request --output /dev/null "$(get_wallet_url 1)/v1/tags/$(printf '%032d' 0)"
run_wallet payer pay "$(grep -o 'septet:[^ ]*' wait.txt | head -n 1)" || abort_setup 'wallet pay'
if ! wait_until 40 has_wait_ended; then
    record_failure "request --wait reported neither the payment nor an error within 40 s of its certificate"
elif ! wait "$wait_pid"; then
    record_failure "request --wait failed: $(tail -n 1 wait.txt)"
fi
has_newest_tag() {
    local url count tag
    url=$(get_wallet_url 1)/v1
    count=$(send_request "$url/checkpoint" | jq .checkpoint.note_count)
    # The tag follows the count of the entries, the position, the reference, the time and the commitment.
    tag=$(send_request "$url/buckets/0/0/$((count - 1))/$count" | od -An -v -tx1 -j 65 -N 16 | tr -d ' \n')
    (($(send_request --fail "$url/tags/$tag" | wc -c) > 1000))
}
wait_until 30 has_newest_tag || record_failure "bank 1 does not list the payment under its tag"
report_result 'request --wait reported the payment'
