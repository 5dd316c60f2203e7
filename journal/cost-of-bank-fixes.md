# What the fixes to the banks cost the main job

The fixes to the consensus log, block time, batch availability, anchors and the store's checks are all on the payment path. We ran
`septet-bench run workloads/main-job.toml --preload-scale 0.01 --duration-scale 0.4` alternately on `a4e529d` and `470ba12`, with simulated proofs, on an
otherwise idle AMD EPYC with 32 cores and without AVX-512 IFMA.

| Three runs each | `a4e529d` | `470ba12` |
|---|---|---|
| p50 in ms | 501, 369, 418 | 442, 394, 486 |
| p99 in ms | 1,453, 1,112, 1,167 | 1,211, 1,501, 1,512 |
| Longest commit gap in ms | 553, 407, 454 | 798, 627, 404 |
| CPU of all workers per payment in µs | 2,791, 2,702, 2,774 | 2,779, 2,740, 2,778 |
| CPU of all validators per payment in µs | 518, 503, 497 | 505, 501, 500 |

Every payment was acknowledged, without a violation. CPU is unchanged. The median p99 is 29% higher, and the ranges overlap. Without IFMA this machine is
nearly saturated at 8,000 payments/s, so its latency is mostly queueing, and cannot be compared with the published figures.

## With signatures of final blocks only

That fix and the store's position checks came later. This comparison used a load that the same kind of machine carries: `--rate-scale 0.375 --duration-scale 0.25`,
which is 3,000 payments/s, with the reveal reduced to 10,000 payments and the preloaded ones to 12,000.

| Three runs each | `a4e529d` | `096e115` |
|---|---|---|
| p50 in ms | 128, 125, 131 | 147, 139, 160 |
| p99 in ms | 451, 361, 707 | 515, 527, 437 |
| Longest commit gap in ms | 463, 329, 634 | 503, 439, 369 |
| CPU of all workers per payment in µs | 4,797, 4,783, 4,811 | 4,829, 4,795, 4,803 |
| CPU of all validators per payment in µs | 1,289, 1,274, 1,272 | 1,392, 1,384, 1,370 |

The median p50 grew by 19 ms, near the one-way delay of 15 ms, and the validators' CPU by 9%. The p99 is within the earlier range. The host was contended in the last run.
No run had a violation. The simulated wallets make none of the reads that the wallet's fixes added.

## With timeouts that follow measured delays

The same load and kind of machine, after the fixes to the view timeout, restarts and deposit ids.

| Three runs each | `4463f72` | `23a8866` |
|---|---|---|
| p50 in ms | 140, 138, 137 | 144, 138, 139 |
| p99 in ms | 453, 382, 360 | 485, 381, 362 |
| Longest commit gap in ms | 417, 394, 353 | 457, 348, 344 |
| CPU of all workers per payment in µs | 4,755, 4,691, 4,685 | 4,856, 4,722, 4,697 |
| CPU of all validators per payment in µs | 1,422, 1,347, 1,369 | 1,438, 1,387, 1,353 |

Every median is within the earlier range, and no run had a violation. These wallets make no reads either.

## At full size

`septet-bench run workloads/main-job.toml --rate-scale 0.375`, with 25 million wallets, 1.1 billion nullifiers and the whole reveal, on the same kind of machine.
Our script failed to print the percentiles, so the table has the mean time at the entry bank.

| Three runs each | `a4e529d` | `90c1b31` |
|---|---|---|
| Mean time at the entry bank in ms | 145, 143, 141 | 172, 160, 167 |
| Longest commit gap in ms | 756, 422, 361 | 731, 440, 353 |
| CPU of all workers per payment in µs | 4,508, 4,445, 4,440 | 4,507, 4,583, 4,443 |
| CPU of all validators per payment in µs | 1,813, 1,703, 1,719 | 1,807, 1,904, 1,816 |
| Largest worker in MiB | 369, 372, 365 | 759, 733, 393 |

The median grew by 24 ms, all of it in voting. No run had a violation or a hung reveal.

A model read the worker's changes for the cause of the two larger workers, and measured nothing. One change adds memory to this run: the fetch of a missing batch now holds seven more futures, which
[ask banks again](bugs/fixed/silent-bank-delays-batch-fetch.md), and two banks fetch many batches as they catch up. That is bounded, because a validator fetches for at most 128 blocks or 192 MiB of bodies, a worker runs at most 32,768 of its calls, and a fetch has
one call open to each worker. The record of own payments shares the existing 200,000 entries, and a bank with one worker makes no replicas. The cause is unconfirmed.

## At full size and 8,000 payments/s

`septet-bench run workloads/main-job.toml`, alternately, on the same kind of machine. Without IFMA, the seven banks and the generator saturate its 32 cores.

| Three runs each | `a4e529d` | `dc7b2e7` |
|---|---|---|
| p50 in ms | 601, 503, 485 | 994, 481, 518 |
| p99 with two banks down in ms | 1,145, 1,058, 1,048 | 3,906, 896, 1,171 |
| Missed deadlines, of 1.03 million | 9,048, 1,125, 227 | 22,346, 10,143, 1,354 |
| Mean time for ordering in ms | 136, 135, 141 | 168, 165, 163 |
| Freeze in ms | 318, 288, 296 | 226, 214, 225 |
| Reveal in s | 13.1, 11.4, 12.3 | 15.6, 12.1, 11.2 |

All six runs broke P4 by [missing deadlines](bugs/open/payments-miss-deadlines-despite-quorum.md), and had no other violation. The later commit missed more in each pair, and the ranges overlap.
The host was contended in its first run.

## With nearly all fixes

`docs/performance.md` of release 0.3.0 has the runs of `0ec724e` at full size and 3,000 payments/s. The median p50 grew from 135 to 153 ms, and the whole machine's CPU time is unchanged.
A whole payment of a real wallet on a quiet ledger takes as long as before. Later commits change only wallets, shops and tests.
