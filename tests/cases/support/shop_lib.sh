# Helpers for the cases of `septet wallet serve`. Source it after lib.sh. Requires curl.
# The shop's wallet is in the directory `shop`, and its API listens on base_port + 99.
export RAYON_NUM_THREADS=${RAYON_NUM_THREADS:-4}
shop_beneficiary=DE02120300000000202051

# Prints the response's body, or null if there is no response.
call_shop() {
    curl -sS --noproxy '*' --max-time 130 -H "Authorization: Bearer $(<shop/shop-token)" \
        "http://127.0.0.1:$((base_port + 99))/v1/$1" "${@:2}" || echo null
}
put_object() { call_shop "$1" -X PUT -d "$2"; }
has_shop_status() { call_shop status | jq -e ".currency and ($1)"; }
has_payment() { call_shop payments | jq -e --arg reference "$1" 'any(.payments[]; .reference == $reference)'; }

launch_shop() {
    septet wallet --wallet shop serve --listen "127.0.0.1:$((base_port + 99))" \
        ${shop_beneficiary:+--beneficiary "$shop_beneficiary"} >/dev/null 2>>shop.log &
    shop_pid=$!
    child_pids+=("$shop_pid")
}

# Starts the server, and waits until /v1/status satisfies the jq expression $1. The default is a full pool.
start_shop() {
    launch_shop
    wait_until 90 has_shop_status "${1:-.is_ready and .reserved_request_count > 1000}" ||
        abort_setup "the shop is not ready: $(call_shop status 2>&1) $(tail -n 3 shop.log)"
}

# Stops the server with the signal $1. The default is TERM.
stop_shop() {
    kill "-${1:-TERM}" "$shop_pid"
    wait "$shop_pid" 2>/dev/null
    local index
    for index in "${!child_pids[@]}"; do [[ ${child_pids[index]} != "$shop_pid" ]] || unset 'child_pids[index]'; done
}

# Creates the request $1 for $2 minor units, and prints its URI.
create_sale() {
    put_object "requests/$1" "{\"minor_units\": $2, \"memo\": \"$1\", \"expires_in_seconds\": ${3:-3600}}" | jq -er .uri
}

# Pays the URI $2 from wallet $1, and prints the payment's reference.
pay_request() { run_wallet "$1" pay "$2" --json | jq -ern input.reference; }
get_request_tag() { sed -E 's/.*[?&]tag=([0-9a-f]+).*/\1/' <<<"$1"; }
wait_for_sale() { call_shop "requests/$1?wait_seconds=60" | jq -e '.status == "paid"' >/dev/null; }

# Creates the request $1 for $2 minor units, pays it from the wallet `customer`, and prints the payment's reference.
complete_sale() {
    local uri
    uri=$(create_sale "$1" "$2") && pay_request customer "$uri" && wait_for_sale "$1"
}

# Starts the refund $1 of the sale $2 for $3 minor units to the request $4, and prints its final state or the error.
run_refund() {
    local response
    response=$(put_object "refunds/$1" "{\"request_id\": \"$2\", \"minor_units\": $3, \"payee\": \"$4\"}")
    if jq -e .status <<<"$response" >/dev/null; then call_shop "refunds/$1?wait_seconds=60"; else echo "$response"; fi
}

# Commits an order of kind $1 for the target $2 with the approvals of five banks, and prints its id.
commit_order() {
    local order_id bank role
    echo 'Test order' >order.txt
    order_id=$(septet order propose "$1" "$2" --json --document order.txt --court 'Sample District Court' \
        --case-number "TEST-$RANDOM" --legal-basis 'Sample Act, section 1' \
        --deadline "$(date -d '+7 days' '+%F 12:00')" | jq -ern input.order.order_id) || return 1
    for bank in 1 2 3 4 5; do
        for role in maker checker; do
            [[ $bank-$role != 1-maker ]] || continue
            wait_until 30 septet order approve "$order_id" \
                --credentials "$SEPTET_DEVNET_DIRECTORY/bank-$bank/officers/$role-1.json" || return 1
        done
    done
    echo "$order_id"
}

# Starts seven banks for `septet-bench run --network`, with a workload of $1 seconds at $2 payments/s.
# The base state exceeds the 65,536 outputs that every wallet scans.
start_bench_network() {
    local bank port
    cat >load.toml <<TOML
seed = 1
wallet_count = 70_000
preloaded_nullifier_count = 0
preloaded_payment_count = 0
round_trip_ms = 0
retry_timeout_ms = 5_000
deadline_ms = 60_000
[traffic]
payer_zipf_exponent = 0.7
payee_zipf_exponent = 1.1
amount_median = 2_000
amount_sigma = 1.0
entry_bank_weights = [1, 1, 1, 1, 1, 1, 1]
duplicate_fraction = 0.0
double_spend_fraction = 0.0
invalid_proof_fraction = 0.0
[[phase]]
duration_s = $1
rate_per_s = $2
arrival = "burst"
burst_size = 200
TOML
    base_port=$(find_free_ports)
    septet-bench prepare load.toml --directory network --work-directory bench --base-port "$base_port" \
        --bank=127.0.0.1{,,,,,,} >/dev/null 2>&1 || abort_setup 'septet-bench prepare'
    for bank in {1..7}; do
        sed -i -E 's/^(\[validator\]|\[\[worker\]\]|\[custodian\]|\[console\])$/&\nthread_count = 2/' "network/bank-$bank/bank.toml"
        septet bank run --directory "network/bank-$bank" >"bank-$bank.log" 2>&1 &
        child_pids+=($!)
    done
    export SEPTET_NETWORK=$PWD/network/network.json SEPTET_CREDENTIALS=$PWD/network/bank-1/officers/maker-1.json
    trap 'SEPTET_NETWORK=; clean_up' EXIT
    for port in $(sed -nE 's/^metrics_listen = ".*:([0-9]+)"/\1/p' network/bank-*/bank.toml); do
        wait_until 90 curl -fsS --noproxy '*' "http://127.0.0.1:$port/ready" || abort_setup "port $port is not ready"
    done
}

get_note_count() {
    curl -fsS --noproxy '*' "$(jq -r '.wallet_urls[0][0]' "$SEPTET_NETWORK")/v1/checkpoint" | jq .checkpoint.note_count
}
has_note_count() { (($(get_note_count) >= $1)); }

# Runs the workload of start_bench_network until the ledger has $1 more outputs, for at most $2 seconds.
add_outputs() {
    local expected_count=$(($(get_note_count) + $1))
    septet-bench run load.toml --network network --work-directory bench >bench.log 2>&1 &
    local bench_pid=$!
    child_pids+=("$bench_pid")
    wait_until "$2" has_note_count "$expected_count" || abort_setup "too few outputs: $(tail -n 3 bench.log)"
    kill "$bench_pid"
}
