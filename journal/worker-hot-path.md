# Shorter seals, and fewer tasks and syncs in the worker

## Problem

At 8,000 payments/s only 91 of a worker's 159 us per payment were curve arithmetic. Wake-ups took 17 us and syncs 8, and both follow
the number of batches, which a shorter seal interval raises.

## Changes

| Change | Expected effect, calculated |
|---|---|
| Seal every 10 ms instead of 15 | 2.5 ms less on average and 5 ms at p99, for half as many batches again |
| The verifier starts the write of the batches that it takes | One sync per call instead of up to six. The sync still overlaps the verification |
| A call of 64 or more proofs is split in two while half of the threads are idle | 69 proofs take 3.0 ms instead of 4.8, for another fixed cost of 0.55 ms |
| A link request gets a task only if its handler waits | Votes and acknowledgements need no task and no second thread |
| The origin verifies acknowledgements only when it sends a certificate | Four signature checks less per batch |

Starting every call at once, without the 2 ms merge delay, was rejected by calculation: six calls per interval instead of one would cost
34 us more per payment. So was skipping the origin's signature on reception. A leader must be able to relay the batch with a valid signature.

## What was measured

No change's own gain in CPU time is known. The first sweep of these settings ran on a 32-core machine without AVX-512 IFMA, where 8,000/s
is over twice the capacity. Verification was over 90% of the worker's samples there, and the settings did not differ beyond noise:

| Setting, one 9 s run each | Goodput per s | Worker, us per payment |
|---|--:|--:|
| 15 ms seals, a task per request, a sync per batch | 2,624 | 1,274 |
| No task for a request that does not wait | 2,790 | 1,213 |
| And one sync per call | 2,893 | 1,223 |
| And one runtime thread instead of four | 2,733 | 1,201 |
| And 10 ms seals | 2,904 | 1,214 |

The largest worker stayed under 370 MB in these runs, and under 850 MB at 30,000/s. That rate also showed a fault: the generator
lagged by 14 s, a worker answered an incomplete request with 408, and the client took that for an invalid response. It is now a transport failure.

A second sweep ran below capacity, at 1,500/s with 30 ms round trips, on the same kind of machine. Other tenants took CPU time from it,
and two runs of the first setting differ more than any two settings do. Only the shorter wait for the seal is beyond that noise.

| Setting, one 9 s run each | p50, ms | p99, ms | Wait for the seal, ms | Worker, us per payment |
|---|--:|--:|--:|--:|
| 15 ms seals, a task per request, a sync per batch; two runs | 345, 125 | 543, 202 | 12.3, 8.3 | 1,408, 1,479 |
| No task for a request that does not wait | 127 | 187 | 8.4 | 1,452 |
| And one sync per call | 142 | 272 | 8.4 | 1,492 |
| And 10 ms seals | 123 | 180 | 6.0 | 1,533 |
| That, with calls split in parts of 8 proofs | 165 | 285 | 6.8 | 1,565 |
| That, with one runtime thread instead | 191 | 428 | 7.4 | 1,468 |
| That, with two runtime threads in workers and validators instead | 151 | 236 | 6.3 | 1,536 |

The product keeps four runtime threads. Its split of 64 or more proofs was in neither sweep.
