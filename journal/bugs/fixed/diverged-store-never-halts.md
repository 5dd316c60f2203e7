# A diverged store that was also behind never halted

Status: fixed

- **Found by:** a model reading the commit path.
- **Symptom:** In the simulation the bank accused honest peers of false chunks.
- **Cause:** Every chunk that did not extend the store counted as the fault of its sender.
- **Fix:** Three such senders halt the validator. A sender is reported only after another chunk has extended the store.
- **Test:** `halts_with_a_diverged_store_that_is_also_behind`.
