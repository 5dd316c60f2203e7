# A retired circuit could fail honest terms

Status: fixed

- **Found by:** a model reading the execution rules.
- **Symptom:** Not seen in a run. A faulty origin could give a leader a batch that restarted voters cannot verify.
- **Cause:** A worker kept a retired circuit's key until it restarted.
- **Fix:** It drops the key after a batch's lifetime, 30 s. Within that time, three restarted banks can still fail such a term.
- **Test:** `keeps_a_retired_key_only_for_the_lifetime_of_a_batch`.
