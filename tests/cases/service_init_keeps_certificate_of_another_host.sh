#!/usr/bin/env bash
# An operator mistypes the URL, deletes the settings file, and repeats `relay init` or `mailbox init`.
# Expected: `init` names the cause, or its entry has a certificate for the new URL. No wallet could connect otherwise.
# CONTROL=1 repeats the same URL, which must succeed.
source "$(dirname "$0")/lib.sh"
host=correct.example
first_host=mistyped.example; [[ ${CONTROL-} != 1 ]] || first_host=$host
for service in relay mailbox; do
    run_init() { septet "$service" init --directory "$service" --name test --url "https://$1" 2>&1; }
    output=$(unset SEPTET_NETWORK; run_init "$first_host") && rm "$service/$service.toml" || abort_setup "$service init: $output"
    if output=$(unset SEPTET_NETWORK; run_init "$host"); then
        jq -r '.. | .tls_certificate? // empty' "$service/directory-entry.json" | openssl x509 -noout -checkhost "$host" |
            grep -q 'does match' || record_failure "the entry of $service has a certificate for another host"
    elif [[ ${CONTROL-} == 1 || $output != *"no certificate for $host"* ]]; then
        record_failure "$service init fails: $output"
    fi
done
report_result 'no entry has a certificate for another host'
