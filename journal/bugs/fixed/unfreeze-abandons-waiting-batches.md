# An unfreeze abandoned batches that were still valid

Status: fixed

- **Found by:** a model reading the commit path.
- **Symptom:** A batch that had waited 150 ms when an unfreeze committed was dropped, so its wallets had to retry.
- **Cause:** The worker took every new freeze root for a freeze.
- **Fix:** It asks its validator whether the batch's first payment is still admissible. That is one query per waiting batch and change of root.
- **Test:** `keeps_a_batch_that_waits_during_an_unfreeze`.
