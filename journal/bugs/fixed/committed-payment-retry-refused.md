# A full worker could refuse a committed payment's retry

Status: fixed

- **Found by:** a model reading the journal.
- **Symptom:** A retry at the entry worker went through admission, which answers `overloaded` when the window is full.
- **Cause:** Only payments of other banks' batches were remembered.
- **Fix:** Executed own batches are remembered too, at one hash map insertion per payment. That covers at least the last 100,000 payments; an older retry needs admission like any request.
- **Test:** `answers_copy_of_a_committed_payment_without_admission`.
