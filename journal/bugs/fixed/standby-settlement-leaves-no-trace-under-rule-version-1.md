# Under rule version 1, a resumed console pays what its standby has settled

Status: fixed

**Found.** A model reading the fix of [a related bug](payout-approved-again-after-failover.md) suspected it, and that bug's test showed it under rule version 1.
A standby's checker settled an interrupted payout as not sent, and paid. The first console then told its maker to pay too.

**Cause.** A settlement left its trace as an anchor, and rule version 1 has none.

**Fix.** A `not_sent` finding first commits a second payout record, whose sequence number has bit 62 set. Execution accepts any
number, and consoles of 0.2.0 ignore one that is no withdrawal. A console that finds this record makes the payout uncertain, and does not repeat an instruction to pay.

**Cost.** One ledger entry for such a settlement, and one query for each payout.

**Tests.** `repeats_nothing_that_standby_console_did` and `repeats_no_instruction_to_pay_after_a_standby_settled`.
