#!/bin/bash
# Processes keep a name's last addresses while lookups fail, and a change pauses payments briefly.
# The names of banks 5 to 7 stop resolving, and payments continue. Bank 1 then changes its display name by a resolution.
# Expected: payments continue. CONTROL=1 leaves the resolution out. Requires root; names resolve in a private mount namespace.
[[ ${HAS_NAMESPACE-} == 1 ]] || HAS_NAMESPACE=1 exec unshare --mount --net "$0" "$@"
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

write_hosts() { local bank; { echo '127.0.0.1 localhost'; for bank; do echo "127.0.0.1 bank-$bank.example"; done; } >hosts; }
pay_request() { run_wallet alice pay "$1" >pay.txt 2>&1; }

write_hosts {1..7}; echo 'hosts: files' >nsswitch.conf
ip link set lo up && mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf || abort_setup 'cannot mount'
start_devnet; septet devnet down >/dev/null
for bank in {1..7}; do
    sed -i -E "/^(validator|workers|custodian|console) =/s/127.0.0.1:($((base_port / 10 + bank - 1)))/bank-$bank.example:\1/" devnet/bank-?/bank.toml
done
start_bank {1..7}; wait_for_banks {1..7} || abort_setup 'the banks are not ready'
create_wallet alice 100; create_wallet bob
first_request=$(create_request bob --amount 1); second_request=$(create_request bob --amount 1)

write_hosts {1..4}; sleep 3
pay_request "$first_request" && wait_for_banks {1..7} || abort_setup 'the DNS outage alone stops payments'
if [[ ${CONTROL-} != 1 ]]; then
    run_at_bank 1 resolution propose member --name 'Renamed Bank 1' --output member.json >/dev/null &&
        commit_resolution member.json {1..5} || abort_setup 'cannot commit the resolution'
fi
sleep 30
if ! pay_request "$second_request"; then
    record_failure "a payment fails 30 s after the change: $(tail -1 pay.txt | cut -c1-150)"
    run_at_bank 1 bank status
    write_hosts {1..7}; wait_for_banks {1..7} && echo 'All banks are ready again once the names resolve.'
fi
report_result 'payments continue during the DNS outage'
