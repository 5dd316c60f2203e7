#!/usr/bin/env bash
# A new result key encrypts the console's databases again, "which needs free space for a copy of the larger one"
# (docs/key-management.md). A full disk stops a process, which works after space is freed.
# The console's disk has 1.5 times the size of its larger database free when the result key is replaced. Space is then freed.
# Expected: the console starts, and has every customer.
# CONTROL=1 leaves 3 times that size free.
if [[ -z ${CASE_HAS_NAMESPACE-} ]]; then CASE_HAS_NAMESPACE=1 exec unshare -m "$0" "$@"; fi
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/console_records.sh"

CUSTOMER_COUNT=300
console_directory=$SEPTET_BANK_DIRECTORY/console
has_new_result_key() { ! cmp -s old-result.key "$SEPTET_BANK_DIRECTORY/secrets/console/result.key"; }

start_anchored_devnet
for index in $(seq $CUSTOMER_COUNT); do
    septet customer register --account-key "$(printf '%062x00' "$index")" --name "Test Customer $index" \
        --date-of-birth 1990-01-31 --identity-number "TEST-$index" --address '1 Sample Street' >/dev/null || abort_setup 'register'
done
create_backup backup
stop_console
cp -a "$console_directory" console-files
mount -t tmpfs -o size=32m,mode=700 tmpfs "$console_directory" || abort_setup mount
trap 'umount -l "$console_directory"; clean_up' EXIT
cp -a console-files/. "$console_directory"
database_bytes=$(stat -c %s "$console_directory/records.sqlite")
if [[ ${CONTROL-} == 1 ]]; then free_bytes=$((database_bytes * 3)); else free_bytes=$((database_bytes * 3 / 2)); fi
fallocate -l $(($(df -B1 --output=avail "$console_directory" | tail -n 1) - free_bytes)) "$console_directory/filler"

cp "$SEPTET_BANK_DIRECTORY/secrets/console/result.key" old-result.key
resolution_id=$(septet resolution propose member --keys result --output member.json --json | jq -r '.resolution_id // .id')
for bank in 2 3 4 5 6; do
    septet resolution approve member.json --expected-id "$resolution_id" --directory "$SEPTET_DEVNET_DIRECTORY/bank-$bank" \
        >/dev/null || abort_setup "the approval of bank $bank"
done
septet resolution submit member.json --directory "$SEPTET_DEVNET_DIRECTORY/bank-2" >/dev/null || abort_setup 'resolution submit'
if try_start_console; then stop_console; else tail -n 1 console-1.log; fi
echo "records.sqlite had $database_bytes bytes, and has $(stat -c %s "$console_directory/records.sqlite")"

rm "$console_directory/filler"
if try_start_console; then
    provision_again maker
    customer_count=$(septet customer list --search Test --json | jq -r .total_count)
    [[ $customer_count == "$CUSTOMER_COUNT" ]] || record_failure "it lists $customer_count customers, expected $CUSTOMER_COUNT"
else
    tail -n 1 console-1.log
    record_failure 'the console does not start after space was freed'
    if has_new_result_key; then echo 'The old result key is overwritten.'; fi
    septet console restore backup || record_failure 'its last backup does not restore'
fi
report_result 'the console has every customer'
