#!/usr/bin/env bash
# One resolution adds two mailbox hosts, which get both mailboxes of two payees. Every server is up, and no wallet scans.
# Expected: a payer with the previous directory reaches a new payee, a payee with the previous directory finds the payment
# of a payer with the new one, and a restore finds what the payee had collected, before and after the payee's next sync.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"
source "$support_directory/wallet_lib.sh"
source "$support_directory/mailbox_hosts.sh"

# Syncs wallet $1, whose balance must then be $2 without a warning.
check_balance() {
    run_wallet "$1" sync --max-scan-count 0 --json >sync.json || abort_setup "the sync of $1 failed"
    jq -e --arg expected "$2" '.balance | .available == $expected and .unscanned_count == 0' sync.json >/dev/null ||
        record_failure "$1 has $(jq -c '.balance | {available, unscanned_count}' sync.json), expected $2"
}

start_devnet
create_wallet payee
create_wallet payer 20
run_step payer pay "$(get_address payee)" --amount 1
check_balance payee 1.00
read -ra host_names < <(select_host_names payee 2)
add_hosts "${host_names[@]}"

until [[ -e new-payee.json && $(select_host_names new-payee 2 "${host_names[0]#host-}") == "${host_names[*]}" ]]; do
    rm -rf new-payee
    run_wallet new-payee init --home-bank 1 --json >new-payee.json || abort_setup 'septet wallet init'
done
septet customer register --account-key "$(jq -r .account_key new-payee.json)" --name 'Test Customer' \
    --date-of-birth 1990-01-31 --identity-number TEST-new-payee --address '1 Sample Street' >/dev/null ||
    abort_setup 'cannot register the new payee'
run_step new-payee register
run_step payer pay "$(get_address new-payee)" --amount 2
check_balance new-payee 2.00

restore_wallet payee early-copy --max-scan-count 0 >/dev/null || abort_setup 'the first restore failed'
check_balance early-copy 1.00

cp "$SEPTET_NETWORK" payer/network.json
run_step payer pay "$(get_address payee)" --amount 4
check_balance payee 5.00
restore_wallet payee late-copy --max-scan-count 0 >/dev/null || abort_setup 'the second restore failed'
check_balance late-copy 5.00
report_result 'every wallet has its payments'
