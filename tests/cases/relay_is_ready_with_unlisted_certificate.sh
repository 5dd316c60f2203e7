#!/usr/bin/env bash
# The directory lists a relay with its self-signed certificate. The relay loses its disk, and is set up again under its name.
# Expected: /ready fails, because no wallet accepts the new certificate until the banks approve it.
# CONTROL=1 restores the backup of the certificate and its key, and expects the relay to be ready.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

create_relay() {
    septet relay init --directory relay --name third --url "https://$address" --listen "$address" \
        --metrics-listen "127.0.0.1:$((base_port + 91))" --network "$SEPTET_NETWORK" >/dev/null || abort_setup 'septet relay init'
    sed -i '1i thread_count = 2' relay/relay.toml
}
is_relay_ready() { curl -fsS --noproxy '*' "http://127.0.0.1:$((base_port + 91))/ready"; }
has_listed_certificate() { curl -sS --noproxy '*' --cacert backup/relay.pem "https://$address/"; }

start_devnet
address=127.0.0.1:$((base_port + 90))
create_relay
run_at_bank 1 resolution propose directory --network "$SEPTET_NETWORK" --output directory.json --entry relay/directory-entry.json \
    >/dev/null && commit_resolution directory.json {1..5} >/dev/null || abort_setup 'cannot change the directory'
mv relay backup
create_relay
[[ ${CONTROL-} != 1 ]] || cp backup/relay.{pem,key} relay/
septet relay run --directory relay >relay.log 2>&1 &
child_pids+=($!)

if wait_until 60 is_relay_ready; then
    has_listed_certificate >/dev/null || record_failure 'the relay is ready, although it serves another certificate than the listed one'
else
    [[ ${CONTROL-} != 1 ]] || record_failure 'the relay is not ready with the listed certificate'
fi
report_result 'the relay is ready only with the listed certificate'
