#!/usr/bin/env bash
# WAL7: without --id, a repeat of a payment that printed its result a month ago is a new payment. The wallet is backed up
# after a `pay` that failed with insufficient_funds. That payment then succeeds. A month later the backup is put back.
# Expected: the next month's `pay` pays. CONTROL=1 omits the refused command.
support_directory=$(cd "$(dirname "$0")/support" && pwd)
source "$(dirname "$0")/lib.sh"
cc -shared -fPIC -o offset.so "$support_directory/clock_offset.c" || abort_setup 'cannot compile offset.so'
head -c8 /dev/zero >offset
export CLOCK_OFFSET_FILE=$PWD/offset LD_PRELOAD=$PWD/offset.so
start_devnet
create_wallet payer 10
create_wallet payee
pay_rent() { run_wallet payer pay "$(get_address payee)" --amount 20 --memo Rent --json; }
[[ ${CONTROL-} == 1 ]] || pay_rent
cp -a payer backup
deposit_amount payer 90 second
pay_rent >/dev/null || abort_setup 'the first payment'
python3 -c "import struct; open('offset', 'r+b').write(struct.pack('q', 31 * 86_400_000))"
is_current() { run_wallet payee sync --json | jq -e .balance.is_current; }
wait_until 60 is_current || abort_setup 'the ledger time does not advance'
rm -r payer && cp -a backup payer
pay_rent >result.json || abort_setup 'the second payment'
jq -e '.was_already_paid | not' result.json >/dev/null ||
    record_failure "pay exited 0 with the payment of $(jq -r .time result.json), and paid nothing"
report_result 'the second month is paid'
