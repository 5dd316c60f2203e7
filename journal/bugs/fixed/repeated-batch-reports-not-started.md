# A repeated, partly paid batch failed with a code that means "not started"

Status: fixed

**Found** by a model recording requests under faults. A batch with a paid row was repeated while its account was frozen, and failed with `account_frozen`.

**Cause.** `partly_paid` covered only the rows that the same command had paid. The count in the message also included a changed row as paid.

**Fix.** Every refusal is `partly_paid` if any row of the file is paid. A row counts as paid only if its payment has its terms.

**Test.** `reports_a_partly_paid_batch_with_its_receipts` and `keeps_the_paid_rows_of_a_refused_batch`, which had expected the other codes, and `refuses_a_paid_row_with_another_payee`.
