# A late finalization cancelled the fetch of a newer block

Status: fixed

- **Found by:** a model reading the consensus library.
- **Symptom:** Not seen in a run. The newer block would stay missing until the next finalization.
- **Cause:** The engine also reports finalizations of older views, and each one cleared the missing tip.
- **Fix:** Only a finalization that raises the finalized view of the log takes effect.
- **Test:** `finalizes_no_block_for_a_late_finalization`.
