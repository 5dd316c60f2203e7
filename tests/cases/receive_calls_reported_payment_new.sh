#!/usr/bin/env bash
# A payee sees one payment through `request --wait`, and a shop sees another as a paid sale. Each payer then presents
# the receipt file of that payment, and the payee imports it.
# CONTROL=1 lets `sync` show each payment before the import.
# Expected: `receive` says that each payment was already received.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/shop_lib.sh"

# Imports the receipt in the directory $2 into wallet $1.
check_import() {
    local actual
    [[ -z ${CONTROL-} ]] || run_wallet "$1" sync >/dev/null || abort_setup "sync of $1"
    actual=$(run_wallet "$1" receive "$2"/* --json | jq -n input.was_already_received) || abort_setup "receive of $1"
    [[ $actual == true ]] || record_failure "$2: was_already_received is $actual, expected true"
}

start_devnet
create_wallet payer 100
create_wallet payee
create_wallet shop
septet wallet --wallet payee request --amount 25 --wait --expires-in 2m --json >wait.json & waiter_pid=$!
child_pids+=("$waiter_pid")
wait_until 30 test -s wait.json && run_wallet payer pay "$(jq -r .request wait.json)" --receipts request-wait >/dev/null &&
    wait "$waiter_pid" || abort_setup 'request --wait'
check_import payee request-wait

start_shop
uri=$(create_sale order-1 2500) && run_wallet payer pay "$uri" --receipts shop-sale >/dev/null && wait_for_sale order-1 ||
    abort_setup 'the sale'
stop_shop
check_import shop shop-sale
report_result 'a receipt of a reported payment is recognized'
