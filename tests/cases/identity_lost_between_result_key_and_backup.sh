#!/bin/bash
# A restore recovers later registrations with their identity records.
# Bank 1 has a console backup, and the key backup of step 2. It registers a customer after its new result key commits,
# and loses the console's machine before the console backup of step 5.
# Expected: the restored console has that customer's identity record.
# CONTROL=1 registers the customer before the commit.
support_directory=$(realpath "$(dirname "$0")/support")
source "$(dirname "$0")/lib.sh"
source "$support_directory/operator_lib.sh"

# Stages a new result key at bank 1 with the resolution file $1.
propose_result_key() { run_at_bank 1 resolution propose member --keys result --output "$1" >/dev/null || abort_setup "propose $1"; }

start_consortium
bank_directory=$(get_bank_directory 1)
propose_result_key member.json
run_at_bank 1 console backup --output "$PWD/console.backup" >/dev/null &&
    run_at_bank 1 key backup --output keys.backup >/dev/null || abort_setup 'cannot make the backups'
if [[ ${CONTROL-} == 1 ]]; then create_wallet bob; fi
commit_resolution member.json 2 3 4 5 6 && wait_for_epoch 1 1 2 3 4 5 6 7 || abort_setup 'the replacement'
if [[ ${CONTROL-} != 1 ]]; then create_wallet bob; fi

stop_bank 1
rm -r "$bank_directory"/{console,secrets/console,officers}
run_at_bank 1 key restore keys.backup --role console >/dev/null &&
    run_at_bank 1 console restore "$PWD/console.backup" || abort_setup 'cannot restore the backups'
start_bank 1
wait_for_epoch 1 1 && provision_officers 1 $((base_port + 3)) || abort_setup 'bank 1 is not ready'
septet customer list >customers.txt || abort_setup 'customer list'
cat customers.txt
grep -q 'Test Customer bob' customers.txt || record_failure 'the identity record is lost'
report_result 'the identity record is recovered'
