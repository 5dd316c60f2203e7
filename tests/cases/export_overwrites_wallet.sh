#!/usr/bin/env bash
# An export whose path names one of the wallet's own files must not destroy the wallet (WAL: nothing is lost on bad input).
# CONTROL=1 exports to another file.
source "$(dirname "$0")/lib.sh"
start_devnet
create_wallet payer 100
create_wallet payee
reference=$(run_wallet payer pay "$(create_request payee --amount 1)" --json | grep -oE 'P[0-9]+-[0-9A-F]{8}' | head -n 1)
[[ -n $reference ]] || abort_setup 'the payment failed'
file_names=(wallet.bin records.sqlite)
if [[ -n ${CONTROL-} ]]; then file_names=(export); fi
for arguments in 'history --csv' "receipt $reference --output" 'request --qr-file'; do
    for file_name in "${file_names[@]}"; do
        rm -rf copy && cp -a payer copy
        # shellcheck disable=SC2086
        run_wallet copy $arguments "copy/$file_name" >/dev/null
        [[ $(run_wallet copy balance --json | jq -r .available) == 99.00 && $(sync_balance copy) == 99.00 ]] ||
            record_failure "wallet ${arguments%% *} destroyed $file_name"
    done
done
cp payer/wallet.bin renamed-wallet
run_wallet payer history --csv renamed-wallet && record_failure 'an export replaced a renamed wallet file'
for _ in 1 2; do run_wallet payer receipt "$reference" --output receipt || record_failure 'a repeated export failed'; done
run_wallet payer request --qr-file request.svg >/dev/null
[[ $(stat -c %a request.svg) == 600 ]] || record_failure 'other users can read the QR file'
report_result 'no export destroyed the wallet'
