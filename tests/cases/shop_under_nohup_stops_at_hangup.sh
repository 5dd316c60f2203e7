#!/usr/bin/env bash
# docs/shop.md: no process exits without cause, and only SIGTERM is documented to stop the server.
# A shop and bank 7 run under nohup, and get the SIGHUP that a shell sends its jobs when its terminal closes.
# CONTROL=1 sends no signal.
# Expected: both keep running, because they inherited SIG_IGN.
support_directory=$(dirname "$(realpath "$(dirname "$0")/lib.sh")")/support
source "$(dirname "$0")/lib.sh"
source "$support_directory/shop_lib.sh"
source "$support_directory/operator_lib.sh"

start_consortium
stop_bank 7
nohup septet bank run --directory "$(get_bank_directory 7)" </dev/null >bank-7.log 2>&1 &
bank_pid=$!
wait_for_banks 7 || abort_setup 'bank 7 is not ready'
create_wallet shop
nohup septet wallet --wallet shop serve --listen "127.0.0.1:$((base_port + 99))" </dev/null >/dev/null 2>shop.log &
shop_pid=$!
wait_until 90 has_shop_status .is_ready || abort_setup 'the shop is not ready'

[[ -n ${CONTROL-} ]] || kill -HUP "$shop_pid" "$bank_pid"
if wait_until 10 has_exited "$shop_pid"; then
    wait "$shop_pid"; record_failure "the shop exited with status $? and $(wc -l <shop.log) log lines"
fi
if wait_until 10 has_exited "$bank_pid"; then wait "$bank_pid"; record_failure "bank run exited with status $?"; fi
report_result 'both processes are running'
