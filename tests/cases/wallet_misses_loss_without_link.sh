#!/usr/bin/env bash
# A wallet syncs blocks that the ledger then loses without a link in the committee chain, as in a restart under version
# 0.3.0 or earlier. Putting back the earlier data of all seven banks gives the same ledger without those programs.
# Expected: the wallet finds a later payment whose note takes the position of a lost one.
# CONTROL=1 leaves the sync of the lost blocks out. Requires curl.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

# Makes $2 payments from wallet $1.
pay_other() {
    for _ in $(seq "$2"); do
        run_wallet "$1" pay "$(get_address other)" --amount 1 >/dev/null || abort_setup "a payment of $1 failed"
    done
}
resume_banks() { start_bank {1..7}; wait_for_banks {1..7} || abort_setup 'the banks are not ready'; }

start_consortium
# The wallet notices a tree node that differs from one that it has. The payee's note is therefore among the first 16, the
# lost notes are among the next 16, and the tree has over 32 at the last sync.
create_wallet payee
create_wallet first_payer 100
create_wallet second_payer 100
create_wallet other
pay_other first_payer 5
request=$(create_request payee --amount 3)
stop_bank {1..7}
for bank in {1..7}; do cp -a "$(get_bank_directory "$bank")/data" "earlier-$bank"; done
resume_banks

pay_other first_payer 3
[[ ${CONTROL-} == 1 ]] || run_wallet payee sync >/dev/null || abort_setup 'the sync of the lost blocks failed'
lost_height=$(($(get_checkpoint_field 1 height) + 3))
stop_bank {1..7}
for bank in {1..7}; do
    rm -r "earlier-$bank/validator/consensus-identity" "$(get_bank_directory "$bank")/data"
    mv "earlier-$bank" "$(get_bank_directory "$bank")/data"
done
resume_banks

run_wallet second_payer pay "$request" >/dev/null || abort_setup 'the payment of the request failed'
pay_other second_payer 8
for bank in {1..7}; do
    wait_until 600 has_checkpoint_field_above "$bank" height "$lost_height" || abort_setup 'the ledger does not advance'
done
balance=$(sync_balance payee)
[[ $balance == 3.00 ]] || record_failure "the payee has ${balance:-an error}, expected 3.00"
report_result 'the wallet has found its payment'
