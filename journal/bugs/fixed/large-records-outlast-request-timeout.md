# A sync still failed at 32 to 128 kbit/s over TCP

Status: fixed

**Found** by a model testing [the fix of hedged reads](hedged-reads-fail-on-slow-link.md). With downloads limited by `tc`, syncs of 3,000 outputs failed with "too few banks answer".

**Cause.** The wallet saw progress only in whole frames and TLS records of 16 KiB, so an arriving response looked silent, was hedged and timed out. When further
banks failed on the congested link, the read started again, discarded the arriving response, and had passed its deadline.

**Fix.** Progress is counted below TLS. The first restart of a large read extends its deadline, and no later one discards an arriving response. Delaying hedges by 5 s instead did not help.

**Cost.** After a restart, a faulty bank that keeps sending can delay the next restart, for at most 30 minutes. A proxy that itself withholds 16 KiB at a time
failed a read at 32 kbit/s before this fix, and was not tried again.

**Test.** `completes_a_read_whose_frames_outlast_the_timeout` and `awaits_a_slow_response_while_further_banks_fail`. Over TCP, three of three syncs ended at 64 kbit/s, and none failed in 90 s at 32 kbit/s.
