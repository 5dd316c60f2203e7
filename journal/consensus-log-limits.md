# Limits of the consensus log, restored logs, and the upgrade

## Three faults found by reading

All three were reproduced in the simulation before the fix.

| Fault | Before | After |
|---|---|---|
| Two banks withhold finalize votes while a third is down | 10 MB after 330 s, then 70 MB after 343 s | The state is copied only when that frees its size |
| Two banks flood a validator with 100 ms syncs with certificate requests | Highest latency 2,503 ms | 773 ms |
| Six starts | 6 MiB of new segments | At most one segment |

The review estimated 15 to 30 views per second without finalization. The simulation had 4.4, so the growth began after five
minutes and not one. A flood of 5,000 requests per message of the flooder, with 60 ms syncs, had no effect; it took 20,000.

## A restored log

A validator that restarts on a stalled ledger must vote from its log with four peers, or five honest banks could not resume after
a crash. Suppose that it was restored from a snapshot, and then asks two honest banks that were cut off before the snapshot and two
faulty ones. They can say exactly what four honest banks would have said after a crash at the time of the snapshot. No rule separates
the two cases, so no default is both safe and live.

I considered recording the inode and creation time of the log. That misses block-level snapshots, which are the case in question,
and it would stop a network whose seven directories were merely moved. The default now covers what can be covered: peers that answer
late, and a process that resumes from a memory snapshot. `septet recovery rejoin` covers the rest.

The first rule for memory snapshots returned to observing with fewer than four peers. Every ordinary loss of the quorum then discarded
the engines and their timeouts, and resumption took 3.1 and 4.3 s in two tests. The threshold is now two peers.

## The upgrade starts a new epoch

With stable terms a nullification covers the rest of its term. A faulty bank could keep one from before the upgrade, and use it to
skip a finalized block. Old votes must therefore not count. A switch inside consensus would need only five banks, but also a
second engine configuration and a new proof of an epoch's start. The all-bank restart already existed, so a log of version 1 opens as
sealed. The cost is that all seven banks must start once.
