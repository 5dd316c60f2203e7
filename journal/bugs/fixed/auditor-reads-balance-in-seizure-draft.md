# An auditor read a balance in the draft of a seizure

- **Found by:** a model testing statements and seizures.
- **Symptom:** `order show` and `order outcomes` printed the exact balance for a seizure of `all` that nobody had approved.
- **Cause:** a seizure's rows needed only the permission to view orders. The cause of an excluded row and the failure of the bank's own check stated the caught amount too.
- **Fix:** all three need the permission to view results, except for committed rows, which are public.
- **Cost:** none.
- **Test:** `tests/cases/auditor_reads_balance_in_seizure_draft.sh`.
