# Load generation

## Problem

The benchmark must offer 20,000 payments/s while it shares 32 cores with seven banks, and 100,000/s from a few 8-core
machines. A real proof takes about 0.3 core-seconds, so real load at 20,000/s would take 6,000 cores. Banks must do
their ordinary work, reveals must decrypt, and a freeze must cost simulated wallets what it costs real ones.

## Where the work is done

A payment binds the escrow key, which the banks generate at random, a live anchor, and the freeze root, which changes
during the run.

| Option | Cost during the run | Outcome |
|---|---|---|
| Whole payments cached on disk | none | Not built. An anchor lives at most a day and the key is new on each ledger, so the cache would have to hold a stopped ledger too. The first freeze would invalidate all of it |
| Simulate everything at arrival | 32 us, the sum of the next row | A freeze repeats all of it for each payment in flight |
| Draft before the run, solve `C` at arrival | 7.1 us, after a draft of 24.8 us | Chosen |

A draft holds the escrow ciphertext, the output commitment, and `A` and `B` of the proof. Only `C` depends on the
statement, so completing a draft is one hash, 15 field multiplications and one fixed-base multiplication. Proving again
after a freeze is the same step. Drafts wait in a queue of four million (2.5 GB), which a longer run refills as it goes.

Times are from `cargo run -p septet-bench --example simulator_cost`: development profile, AVX-512 IFMA, the minimum of
50 repetitions on a loaded machine. Completion uses eight lanes, so it depends on the batch:

| Payments due together | 1 | 8 | 32 |
|---|--:|--:|--:|
| us per payment | 32.8 | 7.1 | 5.9 |

The dispatcher wakes at most once per millisecond and completes all payments that are due. Batches therefore grow with
the rate, and single payments cost at most 3% of a core. No payment is held back to fill a batch.

The first version had its own portable tables with 12-bit windows, and replayed the circuit through `bellman` to find the
logarithms of the input points. Both were deleted, untimed, in favour of the product's multiplier and its
`evaluate_polynomials`.

## Is simulated load the same load?

`workloads/replay.toml` was run with each source, back to back, on seven 4-core banks with the full-size base state and
30 ms round trips. Thirteen 8-core machines took nine minutes to compute the 103,666 real proofs.

| Source | Validator, us of CPU per payment | Worker | p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| real (first load on these banks) | 79 | 222 | 325 | 768 |
| simulated | 81 | 220 | 310 | 718 |

## Modelling a freeze

Resubmitting only the payments in flight would understate a freeze: a wallet that submits just after the cutoff started
to prove before it. A simulated wallet therefore uses the roots that were certified one proving time before its arrival.
The proving time is measured at the start of each run, and not configured, so that it follows the prover.

With the library prover on an overloaded machine, a test with 2,000 freezes in a row had a median latency of 3.1 s and
1,263 `stale_freeze_root` answers for 756 payments. That is the limit of the design: a wallet whose proof takes about as
long as the three-second freeze interval can starve for as long as freezes continue.

## Failures

**A lock that stopped all load.** Each connection first sat behind a fair asynchronous mutex. In an overloaded run of
`peak.toml`, goodput fell to zero four seconds after the freeze and stayed there, while the real wallets kept paying,
which showed that the banks were not at fault. A wallet that waits for the new freeze root does not poll its open
requests. One such request in the mutex's queue blocks the connection, including the query for the new freeze list
that the wallet waits for. Connections now have their own task and publish their state without a lock.

**Retries that multiplied the load by 20.** With a 400 ms retry timeout and a 10 s deadline, the same run sent 2.1
million requests for 108,065 payments, most of them to banks that already held the payment. A wallet now skips a bank
at which it has an open request.

**Gathering approvals eight orders at a time** committed only 1,668 of 2,000 freezes in 195 s on the overloaded machine,
and looked like a stalled console. An order is about 15 sequential requests, and all orders shared one deadline. Now 32
run at once, and each has its own deadline.

## Smaller decisions

- The base state depends on its size and not on the seed. It takes 18.5 GB at full size, and most workloads share it.
  The seed selects which wallet has which rank, through an affine map that needs no table of 25 million entries.
- The cache key is the digest of a tiny base state, so a change of the store's format cannot reuse a stale one.
- Delay is added by user-space proxies, because `tc netem` needs root. A partition holds bytes back and closes nothing.
  Closing connections would tell the banks of the fault at once, which lost packets do not.
- Percentiles come from all samples. The checker keeps every record anyway, so a histogram would save nothing.

## A test that fails on two cores

With `010bdf3`, each Rust unit and integration test ran once on two cores. All passed but
`starves_no_payer_during_thousands_of_freezes`, in which a real wallet had no result after 120 s. Of six more runs, one passed,
one failed in the same way, and four were stopped at 600 s. Its 2,000 orders saturate both cores for almost ten minutes, so the
wallet probably needs more than the three seconds between two freezes to prove and submit. The same workload exceeded 400 s in three
runs each with the release builds of `b7af184` and `010bdf3`. The consoles used most of the CPU, and were [profiled later](console-order-cost.md). The
test is unchanged.
