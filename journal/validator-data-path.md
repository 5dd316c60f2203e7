# The validator's data path

## Problem

Every body passed through one task that fetched, executed, wrote and synced it in turn, and every worker received and hashed every
ledger entry. More machines per bank therefore did not help. The target is a validator that carries 300,000 payments/s on eight
cores, which leaves 3.3 us of elapsed time per payment in each stage of a pipeline.

Seven banks at that rate do not fit on one machine, so `measure_replayed_input` [runs one validator alone](../docs/benchmark.md#one-validator-alone).

## Changes

1. **Preparation, commit and sync overlap**, each on its own thread. This came with [speculative execution](speculative-execution.md).
2. **Each worker gets only its own batches**, with at most two Merkle nodes per level around each. It still gets all batch digests,
   which return credit.
3. **One call per block and worker fetches the bodies**, in groups of 512 KiB that are decoded off the runtime's threads. Before, each batch had a call.

## Measurements on a loaded machine

These are single runs on eight cores of a 32-core EPYC with AVX-512 IFMA whose load average was between 35 and 240. They show
proportions, not capacity. CPU time includes the mock workers. The third row also has unrelated changes to the store.

| Version | CPU per payment at 8,000/s with one worker, us | At 300,000/s offered with eight workers, us |
|---|--:|--:|
| Change 1 | 66, 60 | 23 |
| And change 2 | 61, 60 | 20 |
| And change 3 | 55 | 26, under the profiler |

Goodput at 300,000/s offered was between 76,000 and 191,000/s, and followed the machine's load. The median block of 3,000 payments took 22 ms
to prepare, 6 ms to commit, and waited 0.25 ms for its bodies. In the profile, Poseidon had 20% of the samples, the kernel's allocation of
pages 5 to 16%, copies 6%, SHA-256 5 to 6%, and link encryption 2 to 3% on each side.

## Not built

**Summaries from the workers.** The plan was that workers decode and hash, and push 138 bytes per payment. But the validator's log is the
ledger's only permanent copy, so the bodies must reach it anyway, and speculation already hides their fetch behind the votes. Hashing and
decoding are under a tenth of the profile. Summaries pay once bodies are archived elsewhere, or where the validator's network is the limit.

**Hashing notes outside preparation.** Preparation is the slowest stage, and the note tree is its largest part. A checkpoint needs the tree only at
an anchor, so one block's notes could be hashed while the next executes. It was [not needed for 300,000/s](scale-out.md#one-validator-with-ifma). Hashing them at the commit instead would repeat
the work for every pending block at each anchor.
