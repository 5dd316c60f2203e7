# A seizure passed a queued hold of a better priority

- **Found by:** a model reviewing rule version 5 before its release. Version 4 has the bug too.
- **Symptom:** a routine hold with priority 1 had five approvals and waited in the ledger's queue. A later seizure under a hold with priority 100 took the money that the queued hold would have caught.
- **Cause:** a queued hold changes no account's version, so neither approvers nor execution noticed it.
- **Fix:** [from version 5](../../rule-version-5.md), execution refuses that row as `stale_version`.
- **Rejected:** refusing the row for every queued hold of the account. One of an equal or higher number takes nothing from it.
- **Cost:** such a row is refused even if the balance covers both holds, as it is after that hold has committed.
- **Test:** `seizes_no_hold_that_a_queued_hold_outranks`, which failed before the fix.
