# From one to eight machines per bank

## Problem

The targets are 300,000 payments/s on eight 8-core machines per bank, and 1.7 times the rate for each doubling. They assume
AVX-512 IFMA, which none of the 72 available machines had. So the [measured curve](earlier-figures.md#several-machines-per-bank)
is that of the portable arithmetic. One and two machines ran a worker on each; four and eight kept one for the validator.

## What limits each size

Up to four machines, the workers do: the sampled ones used about 90% of their cores, and a validator with its own machine 40%.

**Eight machines gave no more than four.** Sampled workers and validators were about half idle. The seven validators spent 38 to 48 s
in `preparation` during 36 s of load and 10 s of retries, or 27 to 34 us per certified payment, which allows 29,000 to 37,000/s.
They spent 7 to 11 s in `commit` and 5 to 10 s in `data_wait`. The largest symbols in one validator's profile were the scalar
field's multiplication and Poseidon, a fifth of its busy samples. Steal time reached 33% on one worker's machine.

**The cause was the size of a task.** A task had 128 hashes, which is 16 permutations with IFMA but 128 without. A block of 350 payments needs 175
hashes at the lowest level and 44 at the next, so one thread did three quarters of them. A task now has 16 permutations on either backend.
The versions ran alternately in `measure_replayed_input`, three times each, on eight cores of an idle Zen 3 machine without IFMA:

| Offered, per s | Certified before; after, 1,000/s | Preparation of a block before; after, ms | CPU per payment before; after, us |
|--:|--:|--:|--:|
| 8,000 | All | 2.1 to 3.4; 1.6 to 1.7 | 67 to 77; 79 to 84 |
| 60,000 | 53 to 55; all | 10.1 to 10.8; 6.3 to 6.4 | 39 to 41; 43 to 45 |
| 200,000 | 94 to 96; 131 to 135 | 19.0 to 20.5; 14.0 to 14.7 | 37 to 38; 39 to 40 |

At 8,000/s the added wake-ups cost 10 us, on processors whose verification costs about 400. With IFMA nothing changes.

**300,000/s is still missed.** At 39 us per payment, eight such cores allow 205,000/s, and preparation keeps 5.2 of them busy. So
[hashing notes outside preparation](validator-data-path.md#not-built), which is not built, could gain a half at most. With IFMA the replay took 23 to 27 us on a loaded machine, mock workers included, which
is 7 to 8 cores at 300,000/s. That rate therefore needs a larger validator, or summaries from the workers. Every body also still reaches the validator: at
1,000,000/s that is over 5 Gbit/s, so that rate would need summaries, bodies archived by the workers, and a serial pass of 1 us.

## The collapse on one machine

At 40,000/s offered, with banks and generator on the same 32 cores, goodput fell to about 6,000/s. We saw the same failure in a run
beside compilers (load average 155): the generator lagged by 46 s and certified 13,691 of 551,013 payments, while the workers' own
mean latency was 353 ms. One worker counted 274,422 `malformed_payment` answers and evicted no connection. We read this as requests that
were cancelled before their bodies left the generator, whose connection tasks queued behind an unbounded number of proof completions.

The generator now bounds that queue, merges its writes, and has no limit on locally reset streams, a suspected cause of `disconnected`.
The four runs on separate machines had no `disconnected` and no invalid response among 17 million `overloaded` answers.

We repeated 40,000/s with a freeze on one machine, with about a fifth of its cores. None of 1.25 million requests was `disconnected` or
invalid, and the freeze committed. **Goodput still collapsed**, to 674/s: the generator lagged by 40 s, so it sent most payments after their deadline
and cancelled them at once, while the workers' own mean latency was 258 ms. A generator takes about 300 us per payment, so 40,000/s needs 12 cores
that the banks cannot take from it. Such a run shows in `generator_lag_p99_ms`, and says nothing about the banks.

## Overload with confined banks

The seven banks had 20 cores of an idle Zen 3 machine without IFMA, and the generator the other 12, where it lagged by 5 ms at p99. The traffic was that of
`overload.toml`, at 0.1% of full size: steps up to 4,500/s, which had a p99 of 0.5 s, and then 9,000/s for 25 s. Goodput in each 4 s of that phase:

| Run | 0 s | 4 s | 8 s | 12 s | 16 s, with a freeze | 20 s | Freeze, ms | Largest validator; worker, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 4,370 | 5,335 | 6,036 | 5,590 | 4,262 | 5,410 | 109 | 258; 316 |
| 2 | 4,480 | 5,309 | 6,065 | 5,700 | 4,650 | 5,660 | 155 | 277; 307 |

The mean is 115 and 118% of the highest step, but 86 and 88% of the best 4 s. Capacity lies between those two, so **95% is not shown**. The freeze
accounts for a third of the gap to the best window: it makes every payment in flight prove again, and the banks had verified those proofs for nothing.

## One validator with IFMA

In `measure_replayed_input` at 300,000/s on eight Zen 5 cores, preparing a block of 3,000 payments took about its interval of 10 ms, while three cores idled.
Its serial parts now run beside its parallel ones: entry hashing beside note hashing, and the updates of the pending keys beside the index lookups. The two were timed only together.
These are alternating 5 s runs, with the machine's other cores busy:

| | p50, ms | p99, ms | Preparation, median, ms | CPU per payment, us |
|---|--:|--:|--:|--:|
| Before | 26, 46, 24 | 61, 213, 94 | 8.7, 10.4, 10.1 | 15.3, 14.9, 14.6 |
| After | 14, 16, 23 | 53, 47, 100 | 7.2, 7.2, 15.3 | 13.8, 14.9, 16.0 |

Two earlier runs of the old code fell behind, at 272,000 and 275,000/s. In 20 s runs at a load average of about 130, both versions did: 153,000/s before and 168,000 after.
At 15 us, eight cores allow 530,000/s, so this rate needs neither summaries nor hashing notes across blocks. The replay has no consensus, no queries and no base state.

## Overload with IFMA

Seven banks on eight cores, with `--bank-cores`, certify 8,500 to 9,500/s when saturated. We define capacity as the highest rate with a p99 under 1 s in a run with a freeze. It is lower: 10 s runs at
7,000 and 8,000/s had a p99 of 1.9 to 3.4 s. Other work used a varying share of the remaining cores.

**The largest waste was duplicates, and not the freeze.** Bank 1 has six times the traffic of bank 7, so its queue outlasted holds that bank 7 scaled by its own latency.
Each backup that started was verified by all seven banks, which lengthened the queue. These are single runs of 16,000/s for 14 s with a freeze.
Proofs are those verified at entry, including about 5% that were still in flight:

| Cumulative change | Certified, of about 222,000 | Proofs per certified payment |
|---|--:|--:|
| None of these | 139,091 | 1.37 |
| Holds grow with the worker's own queueing delay | 142,558 | 1.32 |
| A worker that refuses payments refuses backups at once | 157,266 | 1.26 |
| A congested worker starts no backup, since the wallet's retry would coincide with it. This run began with 2 s of light load, and the machine was less busy | 171,045 | 1.14 |

The changes also help below capacity. At 10,000/s with everything on 12 cores, three alternating pairs had 1.22 to 1.31 proofs per payment before and 1.03 to 1.05 after, and a p99 of
916, 1,016 and 1,317 ms against 680, 546 and 436.

The first estimate of congestion counted every group that one pause delayed, and a lightly loaded network then refused up to 32 backups in 8 s. It now grows no faster than time,
and is ignored below 150 ms. The figures above precede that correction. After it, two runs at 10,000/s on shared cores had 1.06 proofs per payment.

| Other change | Its own gain |
|---|---|
| Dropping the backlog of stale batches at a freeze | Unclear. With two verifier threads, the two seconds after the freeze certified 12,745 payments against 3,562. With four, nothing changed |
| Verifier calls of up to 512 proofs under a backlog | Not timed alone. By calculation, 2 us per proof |
| Boxing the payment in each request's future | None: copies stayed at 14 to 15% of the HTTP threads' samples. It was removed again |
| Separate threads for HTTP | Not timed alone under overload |

Goodput at 16,000/s is now 7,700 to 8,000/s. That exceeds the capacity, but is **about 85 to 90% of the saturated rate**. Wallets send over five requests per payment then, and HTTP takes 31 to 38%
of the workers' time, in a flat profile. After a freeze, each waiting wallet also needs three rejections, which pass through admission.

A payment costs each bank about 155 us at these rates, and the generator 150. So 32 cores allow about 26,000/s, somewhat more as fixed costs spread, and **45,000/s is missed**.

On a quiet machine, the same code then [carried 30,000/s](earlier-figures.md#overload) at 123 us per bank and 77 in the generator, which allows 34,000/s.

## Not measured

100,000/s and 300,000/s for whole banks with IFMA, the loss of machines at this scale, 45,000/s on one machine against the release, real against
simulated proofs, and the gain from the workers of a bank sealing in turn. [CPU per payment](cpu-per-payment.md) has the budget for 45,000/s.
Writing logs past the page cache was written, and dropped unmeasured.
