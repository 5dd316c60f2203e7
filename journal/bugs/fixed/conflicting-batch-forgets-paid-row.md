# A batch with a conflict forgot a row that it had counted as paid

Status: fixed

**Found** by a model testing the wallet.

**Symptom.** A payroll failed with `id_conflict` and "1 of 2 rows are paid", for a request that had been paid singly. The corrected file had a reissued request, which was paid again.

**Cause.** The core returned at the first refusal, before it gave any paid request its row's id. The [earlier fix](refused-batch-forgets-paid-row.md) covered only failures.

**Fix.** Every refusal first records the aliases of the calls that are paid with equal terms. A request that occurs twice gets none. Without a network, the count includes only rows whose ids the records have.

**Test.** `keeps_the_name_of_a_paid_request_in_a_conflicting_batch` failed before the fix. The case is `conflicting_payroll_forgets_paid_row.sh`.
