#!/usr/bin/env bash
# `console backup` works, and its output "appears only when complete".
# One write to the backup's records.sqlite fails with EIO, which strace injects.
# Expected: the command fails, or the backup restores.
# CONTROL=1 injects no fault.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/console_records.sh"

# Runs "$@" under strace, and prints the number of a pwrite64 call in the middle of those that write the new records.sqlite.
find_database_write() {
    strace -y -e trace=pwrite64 -o writes.txt "$@" >/dev/null || return
    grep -n '^pwrite64([0-9]*<[^>]*records.sqlite>' writes.txt | cut -d: -f1 | awk '{ numbers[NR] = $1 } END { print numbers[int(NR / 2)] }'
}

# Runs "${@:2}", whose pwrite64 call with the number $1 fails.
run_with_failed_write() {
    if [[ ${CONTROL-} == 1 ]]; then "${@:2}"; return; fi
    strace -o /dev/null -e trace=pwrite64 -e "inject=pwrite64:error=EIO:when=$1" "${@:2}"
}

start_anchored_devnet
create_wallet customer 100.00
write_number=$(find_database_write septet console backup --output intact-backup)
[[ -n $write_number ]] || abort_setup 'cannot trace console backup'
if run_with_failed_write "$write_number" septet console backup --output backup; then
    stat -c '%s %n' intact-backup/records* backup/records*
    stop_console
    septet console restore backup || record_failure '`console backup` succeeded, and its backup does not restore'
fi
report_result 'the backup failed, or restores'
