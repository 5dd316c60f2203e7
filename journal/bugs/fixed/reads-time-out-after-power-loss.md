# Wallets' reads timed out after a power loss at all banks under load

Status: fixed by reading; the run at the full rate was not repeated

- **Found by:** a model's checker of [a record at 3,000 payments/s](../../history-checker.md#a-record-at-the-full-rate).
- **Symptom:** After three power losses at all banks in a row, payments were certified within 0.5 s again from second 1,240. A `sync --full` that began at second 1,239 failed after 22 s with `unavailable`, with no answer from any bank.
  A `pay` failed with it, and commands succeeded again from second 1,262. A shop had the same error after the previous such power loss. No answer was wrong.
- **Cause:** A restarted worker has no cached directory, and built each inside the request that first needed it. Four million payments need two directories of about 32 sequential
  queries each, from a cold page cache. A wallet that hedged or timed out cancelled the build, and the next request began it again. That this caused the recorded failure is an inference.
- **Fix:** A task of the worker builds the large directories. A build that has its permit finishes although its request is cancelled. One that still waits for a permit ends with its request,
  so cancelled requests cannot queue work.
- **Test:** `finishes_a_started_build_but_starts_none_for_a_cancelled_request` in `septet-worker`.
