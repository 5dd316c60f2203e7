# Checkers at two consoles both settle one payout

Status: fixed

**Found.** A model testing the console settled one uncertain payout as `not_sent` at a console and at its standby at once. Both checkers were told to pay.

**Cause.** An anchor does not name the payout, and nothing checked who had committed the settlement's note of rule version 1.

**Fix.** Under every rule version, a `not_sent` finding commits a note, numbered by the earlier settlements that the checker has ruled out. It succeeds only if the newest
note has this process's signature. Otherwise it fails with `already_paid_out` and that note's time, and the audit log has `report_earlier_settlement`.

**Limit.** A finding that [acknowledges the refusal](lost-settlement-warning-tells-second-checker-to-pay.md) counts, because the first checker may never have got the response.

**Cost.** One ledger entry for a settlement. After a restart, a checker who lost a settlement's response is referred to the bank's accounts.

**Tests.** `tells_one_of_two_simultaneous_checkers_to_pay`, also under rule version 1.
