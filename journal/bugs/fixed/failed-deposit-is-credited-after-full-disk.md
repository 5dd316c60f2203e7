# A deposit that failed on a full disk is credited

Status: fixed

**Found.** A model testing the databases filled a console's disk, got `database or disk is full`, and found the deposit credited
after the restart.

**Cause.** A deposit has several transactions, and the error of a later one read like a refusal.

**Fix.** Every internal error says that the outcome is unknown, and that the request is to be repeated unchanged. Deposits,
registrations and payouts answer a repetition with their outcome.

**Test.** `reports_unknown_outcome_after_failed_write`.
