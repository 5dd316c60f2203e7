# A seizure raised a statement's lower bounds above what the account owned

- **Found by:** a model reviewing the fixes to statements. It is a regression of [the new balances](statement-misbooks-and-claims-completeness.md).
- **Symptom:** on a ledger that began with 0.3.0, an account got a deposit of 30.00 under a hold, and a court seized it. The statement opened with "at least 30.00", although the account had nothing then. The seizure itself was right.
- **Cause:** the opening balance was raised until no balance was negative, as if all missing money preceded the period. For an account that can use the first circuit, it can be an uncounted deposit of the period. It can also return as a row of earlier funds when the wallet absorbs it, and so count twice.
- **Fix:** such an account gets a row of earlier funds before the debit, and its later rows of earlier funds lose that amount. They also lose an earlier seizure that exceeds the opening balance. Both verifiers do the same.
- **Rejected:** counting the deposit needs the start of the hold, which the ledger forgets, so banks would attest different traces.
- **Cost:** none. No format changes.
- **Test:** `overstates_no_balance_after_a_seizure_from_an_account_that_can_use_the_first_circuit`, and `test_counts_seized_money_once_as_earlier_funds` for the Python verifier.
