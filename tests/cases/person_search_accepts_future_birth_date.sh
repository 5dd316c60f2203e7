#!/usr/bin/env bash
# A two-digit year of birth has been expanded to the wrong century, so the search names 2065 instead of 1965.
# CONTROL=1 names 1965.
# Expected: the console refuses the date, as a registration does. No result says that the person has no account.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
source "$support_directory/orders_lib.sh"
start_devnet
create_customer customer 2 'Test Gamma' 1965-05-05 TEST-1
date_of_birth=2065-05-05
[[ -z ${CONTROL-} ]] || date_of_birth=1965-05-05
options=(find_person --name 'Test Gamma' --date-of-birth "$date_of_birth" --recipients '1,2,3')
if ! run_propose SEARCH-1 "${options[@]}" --dry-run 2>error.txt; then
    [[ -z ${CONTROL-} ]] && grep -q 'date of birth' error.txt || abort_setup "the preview: $(<error.txt)"
    report_result 'the date of birth is refused'
fi
search_id=$(execute_order SEARCH-1 "${options[@]}") || abort_setup 'the search'
run_order 1 maker result "$search_id" >result.txt
grep -q "$(get_account_id customer)" result.txt || record_failure "born $date_of_birth: $(head -n 1 result.txt)"
report_result 'the search found the customer'
