# A credited deposit waits for a checker again after a restore

Status: fixed

**Found.** A model testing the console's records restored a backup with a request that was approved later, and could reject it.

**Cause.** Reconciliation did not compare a recovered deposit's id with the waiting requests, and a rejection never read the
ledger.

**Fix.** A recovered deposit replaces its request, and takes the reference and the maker from it. A rejection first reads the
bank's actions from a current ledger, so it is unavailable without a quorum.

**Test.** `removes_restored_request_of_credited_deposit` and `repeats_nothing_that_standby_console_did`.
