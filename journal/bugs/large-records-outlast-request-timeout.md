# A read can fail at 32 kbit/s if its bytes arrive in large records

Status: open

**Found** by a model checking [the fix of hedged reads](hedged-reads-fail-on-slow-link.md). Through a proxy that forwards 16 KiB at a time, as TLS does, a scan of
1,500 outputs succeeded at 64 kbit/s and failed with `unavailable` at 32 kbit/s. No money is lost.

**Probable cause.** The wallet sees progress only in whole records. With three responses, each gets one every 12 s, so any other traffic exceeds a request's 15 s.

**Attempts.** Asking at most three banks while one is sending, and also in a large read's first 5 s, did not help; the second was dropped. Counting the bytes
below TLS has not been tried.

**Test.** `known_issue_completes_a_read_whose_records_outlast_the_timeout`.
