# From one to eight machines per bank

## Problem

The targets are 300,000 payments/s on eight 8-core machines per bank, and 1.7 times the rate for each doubling. They assume
AVX-512 IFMA, which none of the 72 available machines had. So the [measured curve](../docs/performance.md#several-machines-per-bank)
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

## Not measured

100,000/s and 300,000/s with IFMA, the loss of machines at this scale, 45,000/s on one machine against the release, real against
simulated proofs, and the gain from the workers of a bank sealing in turn. [CPU per payment](cpu-per-payment.md) has the budget for 45,000/s.
Writing logs past the page cache was written, and dropped unmeasured.
