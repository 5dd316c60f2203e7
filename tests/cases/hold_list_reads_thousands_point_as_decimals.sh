#!/usr/bin/env bash
# A ledger in KWD has 3 decimals. A list of holds groups thousands with points, as its other row shows.
# Expected: 1.250 is not silently held as one and a quarter dinars. A payroll reports such a row as ambiguous.
# CONTROL=1 uses EUR.
source "$(dirname "$0")/lib.sh"
currency=KWD
[[ ${CONTROL-} != 1 ]] || currency=EUR

# A devnet is always in EUR. The consortium reuses its proof parameters, which saves the ceremony.
start_devnet
septet devnet down >/dev/null
for bank in {1..7}; do
    septet bank init --directory "bank-$bank" --bank "$bank" --name "Bank $bank" --host 127.0.0.1 \
        --base-port $((base_port + 10 * (bank - 1))) >"bank-$bank.json" 2>/dev/null || abort_setup 'bank init'
done
septet genesis create --network-name Test --currency "$currency" --issuance-limit 1000000 \
    --output-directory created bank-?.json >/dev/null || abort_setup 'genesis create'
jq --slurpfile devnet devnet/genesis.json '.test_network = $devnet[0].test_network | del(.ceremonies)' \
    created/genesis.json >genesis.json
jq --slurpfile genesis genesis.json '.genesis = $genesis[0]' created/network.json >network.json
for bank in {1..7}; do
    septet bank join --directory "bank-$bank" --genesis genesis.json bank-?.json >/dev/null || abort_setup 'bank join'
    cp -r devnet/bank-1/parameters "bank-$bank/"
    sed -i 's/^\[console\]$/&\nmaker_daily_limit = 100000000/' "bank-$bank/bank.toml"
    septet bank run --directory "bank-$bank" >"bank-$bank.log" 2>&1 &
    child_pids+=($!)
done
for bank in {1..7}; do wait_until 90 septet bank status --directory "bank-$bank" || abort_setup "bank $bank is not ready"; done
septet officer provision maker-1 --role maker --directory bank-1 --url "http://127.0.0.1:$((base_port + 3))" \
    --credentials maker.json >/dev/null || abort_setup 'officer provision'
export SEPTET_NETWORK=$PWD/network.json SEPTET_CREDENTIALS=$PWD/maker.json
trap 'SEPTET_NETWORK=; clean_up' EXIT
create_wallet first 5000
create_wallet second
create_wallet third

for other_amount in 980,50 2.400,50 1.250.000; do
    printf 'account;amount\n%s;1.250\n%s;%s\n' "$(get_account_id first)" "$(get_account_id second)" "$other_amount" >holds.csv
    if preview_order hold holds.csv >preview.txt 2>&1; then
        record_failure "with $other_amount in the other row, the list is accepted: $(grep 'Total' preview.txt)"
    fi
    cat preview.txt
done
printf 'payee;amount\n%s;1.250\n%s;980,50\n' "$(get_address second)" "$(get_address third)" >payroll.csv
run_wallet first pay --batch payroll.csv --id 2027-01 && record_failure 'the payroll was paid'
report_result 'the point was not read as a decimal separator without a confirmation'
