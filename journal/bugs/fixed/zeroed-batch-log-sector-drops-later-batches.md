# A zeroed sector dropped all later batches

Status: fixed

- **Found by:** a model testing storage.
- **Symptom:** The worker cut 171 intact frames from its log without a message.
- **Cause:** Damage that included the next header passed as a torn write.
- **Fix:** The worker keeps every later intact frame and logs the file, as it does every truncation. Stopping was rejected: a peer can embed a frame in a batch, so one power loss could stop every bank's worker, and deleting the file loses more. A recovered batch must match its digest and have a plausible time. The format is unchanged.
- **Test:** `keeps_the_batches_after_a_zeroed_sector` and `salvages_no_batch_with_false_bodies_or_a_future_time`.
