# The banks' CPU time with account operations

## Problem

The target is 40% less CPU time per payment than `fa8179a` in the main job, with and without IFMA. No bank had been profiled with
account operations. **Without IFMA we measured 35% less, so the target is missed.** The last change should bring that to 37%, but it
ran only in a shorter workload. **We have no measurement of the banks with IFMA.**

All banks and the generator shared an otherwise idle virtual machine with 32 AMD EPYC cores of Zen 3 (family 25, model 1, AVX2).
Its host had other tenants, whose load changed latency much more than CPU time. The new builds had frame pointers. There were two workloads:

- The *short job* is `septet-bench run workloads/main-job.toml --duration-scale 0.2 --preload-scale 0.004`. Its index is small, and its reveal is as large as the full job's.
- The *steady load* is its first phase for 6 s. CPU time is sampled over 3.5 s, and given per payment and bank.

## Results

In each series, `fa8179a` and the new version ran the short job alternately. The second series also has the [flow control for slow links](slow-links.md).

| | `fa8179a` | Before these changes | `fa8179a` | With changes 1 to 3 |
|---|---|---|---|---|
| All workers, us per payment | 3,076, 3,250, 3,028 | 1,951, 1,970, 1,965 | 3,022, 3,334, 3,020 | 1,835, 1,842, 1,808 |
| All validators | 696, 706, 659 | 584, 592, 595 | 690, 699, 658 | 591, 585, 583 |
| Median sum, against `fa8179a` | | 32% less | | 35% less |
| Runs with unsettled payments | 3 | 0 | 3 | 0 |
| p99 without faults, ms | 1,595 or more | 905, 486, 330 | 1,688 or more | 312, 262, 297 |
| p99 with two banks down | 1,297 or more | 1,164, 623, 668 | 1,468 or more | 452, 743, 493 |
| p99 during the recovery | 4,153 or more | 501, 585, 679 | 5,228 or more | 558, 611, 384 |
| Revealing 50,000 payments, s | 19.3, 19.7, 15.6 | 13.2, 13.0, 10.7 | 15.8, 19.1, 17.4 | 9.5, 10.9, 10.2 |

`fa8179a` is overloaded here, and its figures include the work on payments that it never settled. In the [full job](avx2-backend.md#the-main-job) it took about 3,500 us in all, not 3,700.
The p99 of 300 ms is missed in both phases with faults, and so is the reveal in 4 s.

## On a busy host

The full main job's p99 before the faults was 338 to 535 ms at `08840828`. At `6b253f1b`, on an idle host, it was 257 to 264 ms, then 292 to 390 with two banks down, and 397 to 668 during the recovery.
To separate the code from the host, `6b253f1b` and `6cebbaa4` ran alternately on one 32-core AMD EPYC (Zen 3, AVX2), with `--preload-scale 0.01 --duration-scale 0.4`. No run had a violation.

| Three runs each | `6b253f1b` | `6cebbaa4` |
|---|--:|--:|
| p50 before the faults, ms | 164, 210, 306 | 175, 177, 294 |
| p99 before the faults, ms | 272, 356, 537 | 300, 289, 493 |
| p99 with two banks down, ms | 381, 710, 428 | 377, 561, 570 |
| p99 while they recover, ms | 237, 771, 303 | 229, 553, 400 |
| CPU per payment, all workers, us | 1,755, 1,766, 1,746 | 1,750, 1,753, 1,749 |
| The same for the validators | 599, 582, 582 | 604, 602, 604 |

The older commit has the same spread, so the host explains the higher latency. In its first run the virtual cores waited 1 s for the host in all, and in the others 234 and 156 s.
The validators take about 3% more CPU time. This noise would hide a difference of some tens of milliseconds, and the runs would not show one that needs the full size.

## Profile

These are us per payment and bank before any fault, from `perf record -e cpu-clock -g` in one run of each series. The host was busy during the first. Blocks
and calls grow when a bank falls behind, so that profile has smaller fixed costs than the second.

| Worker | Before | After | Validator | Before | After |
|---|--:|--:|---|--:|--:|
| Products and their reductions | 158 | 156 | Note hashing | 14 | 16 |
| Sums, with their reductions | 25 | 18 | Consensus, with its signatures | 7 | 10 |
| Inlined vector code, such as copies and selections | 38 | 22 | The index | 5 | 5 |
| `memmove` | 17 | 13 | Our own signature checks | 5 | 4 |
| Kernel | 26 | 35 | Kernel | 23 | 23 |
| In all | 315 | 316 | In all | 80 | 88 |

Verification is about three quarters of a worker, and HTTP under a tenth. Three guesses were wrong or did not matter:

- The 33 public inputs cost 2 to 4 us in table lookups and about 2 us in products. Constant inputs are already folded before any curve operation.
- Decoding account operations and unpacking their batches take about 3 us in each process.
- Custodians and consoles take about 330 us per payment in the short job, against 85 in the full one, which has five times as many payments for the same reveal. We did not profile them.

## Each change

| | Change | Its own gain | Measured in |
|--:|---|---|---|
| 1 | With AVX2, a linear combination is reduced once, and products borrow their operands | 8% of a relayed proof: 139, 147, 126 us became 127, 124, 127. IFMA and the portable backend are unchanged within the noise | `--bench verifier -- 68` on a heavily loaded Zen 5 |
| 2 | A hashing task has 64 permutations instead of 16, so a block's notes stay on the calling thread | 4 us of a validator: `sched_yield` and the pool's threads left its profile | The two profiles |
| 3 | Two runtime threads instead of four, below 12 cores | 10 us of a worker and 6 of a validator: 328 and 79 became 319 and 73 | One run of the steady load, on a busy host |
| 4 | A busy worker's call waits for 128 proofs or 16 ms, instead of 64 or 8 | 17 us of a worker: 315, 316, 305 became 296, 293, 297. Validators rose from 82, 83, 82 to 86, 85, 87 | Three pairs of the steady load |

Change 1 lowers the reductions of sums in one step of the Miller loop from 77 to 36, by count. The compiler had copied the operands of products,
presumably because the kernels' volatile loads count as an escape of their addresses.

With change 4, p50 was 174, 166 and 171 ms against 184, 165 and 162, and p99 was 267, 267 and 254 ms against 319, 270 and 344. A worker whose previous call has ended is not affected.

Change 3 reverses the [earlier choice](cpu-per-payment.md#runtime-threads) of four threads. Two cost about 2 ms of p50 on an idle machine, but the main job's tail comes from a lack of cores.

**The validators' total did not fall**, although changes 2 and 3 each removed some work. We infer that a faster worker leads to more and smaller blocks, and that the
flow control adds messages. We did not separate these.

## Tried, and not kept

Each row is one run of the steady load. There and in the short job's first phase, the unchanged build took 315 to 332 us in the worker and 71 to 85 in the validator, depending on the host.

| Setting | Worker | Validator | Why not |
|---|--:|--:|---|
| Batches every 20 ms instead of 10 | 326 | 84 | No gain. Calls still started at 64 proofs, which led to change 4 |
| Batches and blocks every 15 ms | 318 | 76 | 3% at most, and every idle network pays about 5 ms for it |
| Batches and blocks every 20 ms | 319 | 69 | The same, for 10 ms |
| The allocator never purges | 331 | 84 | No gain |

## Distance to the roofline

With all four changes a bank takes about 295 us in its worker and 86 in its validator, against the [estimated limits](time-budget.md) of 220 and 25. The target needs about 20 us less than that.

The limits assume whole cores. Products and reductions take 156 us here, which is more than the 149 us of a whole relayed proof in a [call of 36](avx2-backend.md#results) on one busy core.
We infer that the 32 virtual cores are 16 cores with two threads each, which share the vector units. If so, only fewer operations help the worker.

| Not built | Calculated gain, us per payment and bank | Why not |
|---|--:|---|
| One call for a busy worker's own and relayed proofs | About 25 | Any wallet could make the shared call fail, so it needs a fallback with a backoff |
| Weights of 64 bits instead of 128 | About 20 | An invalid proof would pass with a probability of 2^-64 |
| Affine additions in the weighted sum of `C` | About 7 | They have exceptional cases, which a faulty bank can choose |
| A table of multiples for each bank's Ed25519 keys | About 5 | All banks must agree on the result of our own check |
| Interpolating a line's product before its reductions | About 4 | Another operation in every backend |
