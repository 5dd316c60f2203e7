# Without a network, a repetition denied its payment

Status: fixed

**Found** by a model testing the wallet.

**Symptom.** A repeated `pay` failed with `unavailable`, which means that nothing was started, and a paid payroll said "0 of 2 rows are paid".

**Cause.** Only a pending id turned an error into `pending`. An unnamed payment was looked up under its new random id, and a batch counted rows that it had not looked at.

**Fix.** One function converts every error that keeps a command from its result, by what the records have under its id. A batch that has not synced says "at least" with the rows of its records.

**Rejected.** Reporting success from the records, because a restart of the ledger may have lost the payment.

**Test.** `denies_no_earlier_payment_without_a_network`, and the case `repeated_pay_denies_earlier_payment.sh`.
