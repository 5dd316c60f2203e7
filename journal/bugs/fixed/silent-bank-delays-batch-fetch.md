# A silent bank delayed the retry of a batch fetch

Status: fixed

- **Found by:** a model reading the commit path.
- **Symptom:** In the simulation, a fetch failed although the holder of the batch had returned.
- **Cause:** A source that had failed was asked again only after all others had failed or timed out.
- **Fix:** Each source is retried by itself every 500 ms, with one call per bank at a time.
- **Test:** `asks_a_returning_holder_again_while_another_bank_is_silent`.
