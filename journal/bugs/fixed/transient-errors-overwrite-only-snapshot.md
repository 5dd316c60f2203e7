# Two transient errors let a bank overwrite its only archived snapshot

Status: fixed

- **Found by:** a model reading the archive's code.
- **Symptom:** If two reads of a slot's header failed around a successful read of the probe, or one got a 403, the next copy went over the only complete one. Two errors on another object made the scan destroy that copy's header. The archive then had no snapshot for the duration of an upload, which is days for a large ledger.
- **Cause:** An object that the storage answered with errors counted as missing. A slot also kept its old header while it was overwritten, so after an interrupted upload it looked like a second complete copy.
- **Fix:** An object is absent, unreadable or found. An upload prefers an absent slot, and overwrites an unreadable one only after 30 consecutive steps. It first invalidates that slot's header. A copy with an unreadable object keeps its header until its replacement in the other slot is complete.
- **Cost:** One more write for each copy. With a key that may not list objects, each slot's first copy starts 30 s later.
- **Test:** `keeps_the_only_copy_after_transient_errors_of_its_header`, `keeps_the_only_copy_after_transient_errors_in_the_scan` and `resumes_an_interrupted_upload_in_its_slot_after_transient_errors` failed without the fix. `writes_a_copy_if_both_headers_remain_unreadable` covers errors that last.
