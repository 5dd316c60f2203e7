#!/usr/bin/env bash
# The package's backup script keeps the newest backups of a running console, and the console starts from one.
# Expected: two of three backups remain, and so does the last of the period before, a failed backup removes none, and other files stay.
script_path=$(cd "$(dirname "$0")/../../deploy" && pwd)/back-up-console
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/console_records.sh"

start_devnet
mkdir -p backups/manual
bank_directory=$(realpath "$SEPTET_BANK_DIRECTORY")
back_up_console() { SEPTET_BANK_DIRECTORY=$1 "$script_path" backups 2 >/dev/null; }
back_up_console "$bank_directory" || abort_setup 'the first backup'
first_paths=(backups/automatic-*)
for _ in 1 2; do back_up_console "$bank_directory" || record_failure 'a later backup failed'; done
back_up_console /nonexistent 2>/dev/null && record_failure 'the script hides a failed backup'
paths=(backups/automatic-*)
[[ ${#paths[@]} == 2 && ! -e ${first_paths[0]} && -d backups/manual ]] || record_failure "the directory has $(ls backups)"

mkdir -p older/automatic-2020-01-01T{05,06,11}0000.000000000Z
SEPTET_BANK_DIRECTORY=$bank_directory "$script_path" older 3 >/dev/null
older_names=$(cd older && echo automatic-2020-* | sed -E 's/automatic-2020-01-01T(..)[^ ]*/\1/g')
[[ $older_names == '05 11' ]] || record_failure "the backups of the hours '$older_names' remain, expected '05 11'"

mkdir -p larger/automatic-2020-01-01T0{1,2,3}0000.000000000Z
truncate --size 1G larger/automatic-2020-01-01T010000.000000000Z/records.sqlite
SEPTET_BANK_DIRECTORY=$bank_directory "$script_path" larger 1 >/dev/null
compgen -G 'larger/*-01T01*' >/dev/null || record_failure 'a backup with more records than the console was removed'

stop_console KILL
septet console restore "${paths[1]}" >/dev/null || record_failure 'the newest backup cannot be restored'
start_console
report_result 'the two newest backups remain, and the console starts from the last'
