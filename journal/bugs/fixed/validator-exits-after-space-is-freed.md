# A validator exited for a full disk after space was freed

Status: fixed

- **Found by:** a model testing full disks, once.
- **Symptom:** The validator exited with `No space left on device` about 4 s after the disk had room again.
- **Cause:** By reading: the next log segment is preallocated in the background, and an error of that task surfaced only when the segment was needed. The original run was not repeated, so this cause is probable, not proven.
- **Fix:** After a failed preallocation the log writes and syncs the segment again, and fails only if that does.
- **Test:** `retries_a_failed_preallocation`.
