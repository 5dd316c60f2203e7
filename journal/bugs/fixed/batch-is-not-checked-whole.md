# A payroll paid some rows although a hold or an expiry excluded others

Status: fixed

**Found** by a model testing the wallet.

**Symptom.** With 250.00 beyond a hold, two of four rows of 100.00 were paid. A file with an expired request paid all its other rows.

**Cause.** The check of the whole command ignored holds and expiries, which only each row's witness tested.

**Fix.** A batch follows a sync, so its check uses the holds and the block time of that sync.

**Test.** `pays_no_row_of_a_batch_that_a_hold_leaves_uncovered` and `pays_no_row_of_a_batch_with_an_expired_request` failed before the fix. The cases are `payroll_of_held_account_pays_some_rows.sh` and `payroll_with_expired_request_pays_other_rows.sh`.
