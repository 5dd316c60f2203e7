# A sync of many payments never ends on a slow link

Status: fixed

A model testing the wallet's sessions found it. With 40 new payments on a busy ledger and one link of 128 kbit/s, seven of seven syncs failed with `unavailable`.

**Cause.** 32 sessions read notes at once and divided the link until one timed out. The sync then discarded the completed reads, and the next one did the same.

**Fix.** After a timeout, `fetch_notes` keeps the completed reads and repeats the others with an eighth as many concurrent sessions, down to one. Each has new
connections and its own delay. If the banks become unavailable during this step, the error now takes up to three timeouts instead of one.

**Test.** `sessions::retries_note_reads_after_concurrent_sessions_time_out` in the wallet suite. In one rerun of the original case, the first sync succeeded in 121 s.

Slower links fail in an earlier read: see [hedged-reads-fail-on-slow-link.md](hedged-reads-fail-on-slow-link.md).
