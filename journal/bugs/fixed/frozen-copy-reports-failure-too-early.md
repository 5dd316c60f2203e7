# A frozen old copy reported a failure while a lost copy's payment could commit

Status: fixed

**Found** by a model testing old copies. It was a known issue.

**Symptom.** `pay` failed with `account_frozen`, and after the lift the same id committed.

**Cause.** A frozen account cannot revoke the attempts of a lost copy, so its failures did not wait for that.

**Fix.** The wallet saves the block time at which such attempts expire, which is one anchor lifetime after the sign of a copy. Until then a frozen account reports `pending`. A repetition after the freeze replaces the delayed failure.

**Rejected.** Revoking with a sweep, which needs no freeze leaf. A person's wallet lacks that proving key.

**Cost.** A crash looks like a copy. For an hour after one, or after a restore, a frozen account gets `pending` instead of `account_frozen`.

**Test.** `reports_no_failure_of_a_frozen_copy_while_a_lost_payment_can_commit` was the expected failure. `pays_a_repetition_after_the_freeze_that_has_delayed_its_failure` covers the repetition.
