# A refused batch forgot a row that it had reported as paid

Status: fixed

**Found** by a model testing the fixes. The rerun paid that row's reissued request.

**Cause.** Aliases were kept only after a successful plan.

**Fix.** They are saved after any outcome, also for a pending request, and recorded on the ledger after a refusal.

**Test.** `keeps_the_paid_rows_of_a_refused_batch`.
