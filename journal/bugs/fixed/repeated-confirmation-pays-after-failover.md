# A repeated confirmation ordered a payout that a standby had settled

Status: fixed

**Found.** A model testing the console lost a payout's response, settled the payout as `not_sent` on a standby, and restarted the
first console. That one told the maker to send the money.

**Cause.** A foreign anchor made only open payouts uncertain. The stored payer of a completed payout was trusted without a limit.

**Fix.** A payout stores the number of gaps in the audit log. The console repeats the instruction only after it has checked the
newest anchor of a current ledger, and only if that number is unchanged. Otherwise a checker must consult the bank's accounts. In
an outage this refusal takes 30 seconds. Rule version 1 has no anchors, so it cannot reveal the standby.

**Test.** `tests/cases/repeated_confirmation_pays_after_failover.sh`.
