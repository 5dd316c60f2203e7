# The fixed cost of a verifier call

## Problem

With [AVX2](avx2-backend.md) on Zen 3, a call with one relayed proof takes 1.3 ms, and each further proof 0.11 ms. At 8,000 payments/s a worker
makes about three calls in each seal interval of 10 ms: one for its wallets' proofs and two for other banks'. So the fixed cost is
calculated to be 30% of its verification.

| Part of the fixed cost | Estimated from operation counts and a profile, us |
|---|--:|
| The final exponentiation, in `blst` | 450 |
| 68 inversions of the affine steps | 250 |
| 62 squarings of the Miller loop's accumulator | 200 |
| The lines of the key's three pairs, which were already prepared | 200 |
| The public inputs' table lookups and additions, and the doublings for `C` | 250 |

No part dominates, so we reduced the number of calls instead. Batches that wait together already shared one call.

## Options

Seven banks ran on 32 AMD EPYC cores of Zen 3, for 3 s at 4,000/s and then 10 s at 8,000/s, with 30 ms round trips. The four settings ran in turn, three times.
The latencies are of the last 10 s. Load on the host fell during the series, which changed them more than any setting did.

| Setting | All workers, us per payment | p50, ms | p99, ms |
|---|---|---|---|
| A call starts after 2 ms or at 64 proofs, and may be split in two | 2,487, 2,470, 2,490 | 262, 266, 190 | 481, 454, 424 |
| It also waits up to 8 ms for a running call to end | 2,325, 2,388, 2,422 | 292, 220, 183 | 563, 419, 276 |
| The first row, but no call is split | 2,483, 2,439, 2,499 | 255, 235, 216 | 474, 432, 343 |
| Both changes | 2,316, 2,356, 2,357 | 258, 182, 192 | 577, 421, 372 |

Waiting saves 4% of the workers' CPU time, and both changes 5.6%. Not splitting saves nothing alone, presumably because few calls then reach 64 proofs.

## Choice

A worker takes both changes only if its previous call is still running when the next is due. An idle worker behaves as before, so its latency is unchanged.
The wait was [later doubled](account-operation-profile.md#each-change). A failed call is still repeated for each batch alone, so the blame stays exact. This combination was measured only in the
[main job](avx2-backend.md#the-main-job), and not on a processor with IFMA.

| Not built | Calculated gain | Why not |
|---|---|---|
| The final exponentiation in three of the four lanes | 100 to 170 us per call, or 3% of verification | A third representation of `Fp12` |
| Karabina's compressed squarings in four lanes | The same | The decompression has exceptional cases |
| One final exponentiation for both halves of a split call | 750 us per split call | A busy worker no longer splits |
| Wallets' proofs in the call for other banks' batches | One call in three | They arrive at different times in the interval, and any wallet could make the shared call fail |
| The multiple of `alpha` spread over all lanes | 20 us per call | Too small |
