# A starting shop reported a lost payment as paid

Status: fixed

**Found** by a model testing the shop. A payment committed and was lost in a restart of the ledger while the shop was stopped. With a round trip of 40 ms, the starting shop answered `paid` and sent `request.paid`, and only later `payment.lost`.

**Cause.** The long polls start beside the first sync, and verified the waiting receipt against the saved committees.

**Fix.** A process that has read no checkpoint first reads one, and with it every restart, unless the receipt is at most 10 s old.

**Rejected.** Starting the polls after the first sync. A shop that starts while the relays are down would then report no new sale.

**Test.** `reports_no_waiting_receipt_before_it_has_read_a_checkpoint` failed before the fix. The case `started_shop_reports_lost_payment_as_paid.sh` is a race, and passed on 0.4.0 too when we ran it on a loaded machine.
