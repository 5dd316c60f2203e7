# A statement called an account of 0.3.0 never used

- **Found by:** a model testing statements and seizures (`statement_calls_upgraded_account_never_used.sh`).
- **Symptom:** an account with 570.00 that had paid 30.00 was "never used" with 0.00, and another was "complete" with nothing paid.
- **Cause:** an account without an opening was taken for one without money, although the first circuit pays without a tag.
- **Fix:** the trace names each account that could use the first circuit within the period. Its statement has the deposits, calls the paid amount a lower bound too, and has a gap. An account that has absorbed the flagged note of its registration cannot have used that circuit, and has no gap.
- **Rejected:** finding those payments. Only their escrows name the sender, so that would decrypt every payment of the ledger.
- **Cost:** none beyond two queries.
- **Test:** `counts_no_note_that_the_first_circuit_can_have_spent`.
