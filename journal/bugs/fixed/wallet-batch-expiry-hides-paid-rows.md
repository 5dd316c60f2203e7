# A partly paid batch failed as if nothing was paid

Status: fixed

**Found** by a model testing the wallet. A request expired during a batch. The code was `expired_request`, 16 rows were paid, and
no receipt was written.

**Cause.** Errors that name a row omitted the count, and every error preceded the receipts.

**Fix.** Every error has the count. Once the command has paid a row, a refusal becomes `partly_paid`, and the receipts are
written. Requests are paid in order of expiry.

**Test.** `reports_a_partly_paid_batch_with_its_receipts`.
