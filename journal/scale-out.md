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

300,000/s needs 3.3 us in that stage. The first step is still to [hash notes outside it](validator-data-path.md#not-built), which is
not built. Every body also still reaches the validator: at 1,000,000/s that is over 5 Gbit/s, so that rate would need
summaries, bodies archived by the workers, and a serial pass of 1 us.

## The collapse on one machine

At 40,000/s offered, with banks and generator on the same 32 cores, goodput fell to about 6,000/s. We saw the same failure in a run
beside compilers (load average 155): the generator lagged by 46 s and certified 13,691 of 551,013 payments, while the workers' own
mean latency was 353 ms. One worker counted 274,422 `malformed_payment` answers and evicted no connection. We read this as requests that
were cancelled before their bodies left the generator, whose connection tasks queued behind an unbounded number of proof completions.

The generator now bounds that queue, merges its writes, and has no limit on locally reset streams, a suspected cause of `disconnected`.
The four runs on separate machines had no `disconnected` and no invalid response among 17 million `overloaded` answers. But
**the run on one machine was not repeated**, so the fix is unconfirmed there.

## Not measured

100,000/s and 300,000/s with IFMA, the loss of machines at this scale, 45,000/s on one machine against the release, real against
simulated proofs, latency at 8,000/s, and each change's own gain. That includes the workers of a bank now sealing in turn.
Writing logs past the page cache was written, and dropped unmeasured.
