# Each interrupted start of a shop added 2,048 watched requests

Status: fixed

**Found** by a model that followed a lead from the history check: on a ledger of 850 payments/s, a shop that was restarted every 5 to 30 s sold nothing for 200 s.
Sixteen starts that were killed after 4 to 7 s took the wallet file from 65 to 477 kB.

**Cause.** A start saves its reservations before the payment that records them. The next start neither issued nor cancelled them, and reserved further ones.

**Fix.** It frees the indexes that no copy can have issued, because the ledger has no record of them, and reserves those again. The same starts now end at 122 kB.
A kill between that payment's submission and its result still [leaves one pool watched](../fixed/wallet-and-shop-work-grows-with-load.md).

**The pause in sales had another cause.** A start keeps the progress of its sync, but needs longer than most of those intervals. These times to `is_ready` are from two runs
at 840 payments/s, at load averages of up to 440 on 32 cores:

| Start | Seconds |
|---|--:|
| After a kill | 9 to 24 |
| From a copy that lacks four payments | 48 and 114 |
| From that copy, after six starts of 12 s each | 22 |

That is the delay of each session, and two polls 5 s apart. The history check also puts back an old copy at every fifth restart. A stored pool would shorten a start, but two copies would then issue the same tags.

**Test.** `stops_watching_the_reservations_of_an_interrupted_start`, which failed without the fix.
