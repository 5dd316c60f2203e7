# The error for a batch file names no deposit or cause

Status: fixed

- **Found by:** a model testing inputs.
- **Symptom:** Mistyped account ids gave one byte position, and UTF-16 gave "expected value".
- **Cause:** The whole file was deserialized into typed fields as UTF-8.
- **Fix:** Each deposit is parsed separately. Addresses and UTF-16 are accepted.
- **Cost:** None.
- **Test:** `deposit_batch_error_names_no_deposit_or_cause.sh`.
