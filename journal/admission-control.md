# Refusing excess load

## Problem

At twice capacity, goodput must stay above 90% and memory must stay bounded. Capacity ranges from about 1,000 payments/s
on two cores to 100,000, and the bottleneck can be another bank's verifier or validator. Below capacity nothing may be
refused, because a refusal costs the payer a second.

## Options

- **A fixed window.** One that covers a leader timeout at 100,000/s is a minute of queueing on two cores. Not built.
- **Refuse while the oldest payment is late.** Age keeps rising until the last admitted payment completes, so the queue
  would drain before admission resumed. Not built.
- **Recent rate times a target latency, applied only while a payment is late.** Chosen. A step in load meets no limit,
  and under overload Little's law holds latency at the target.

## What the first version got wrong

- It averaged the rate over 3 s and called a payment late at 500 ms. One second after a step from idle, such an average
  is under a third of the true rate. The rate is now the larger of a 0.5 s and a 4 s average, and late means 750 ms.
- Its minimum window was 256. With 500 ms round trips the base latency exceeds the target, and idle banks settled only
  700 to 1,000 of 1,500 payments/s. The minimum is now 1,024. Deriving the target from the lowest recent latency was
  rejected, because under sustained overload that latency includes the queue and the target would keep growing.
- Once latency passes a wallet's retry timeout, the same payment enters at further banks. A worker now delays a payment
  that it has seen in a peer's batch. Waiting for that batch's result was rejected, since a faulty origin could then
  censor a payment by never certifying it. With N workers per bank, only one retry in N meets the worker that saw it.

The gain of each correction by itself was not measured.

## Measurement

The machines and delay are those of [batch-availability.md](batch-availability.md). Runs lasted 12 s, with simulated
proofs. For overload each bank had two hardware threads and the workload was `capacity.toml`.

| Offered | Payments/s, seconds 3 to 11 | Refusals | Largest worker | Freeze during the run |
|---|---|---|---|---|
| 11,000/s | 11,252, 11,415, 11,543 | 1,532 to 4,666 | 227 MiB | |
| 24,000/s | 11,049, 11,050, 12,048 | 461,275 to 488,600 | 310 MiB | 660, 314, 352 ms |

The first row is near capacity: its p99 was 2.2 to 2.5 s, and it cleared its initial backlog only slowly. No rate between
the two was measured, so the highest goodput may be somewhat more.

| 8,000/s, four threads per bank | p50, ms | p99, ms |
|---|---|---|
| 0.1% invalid proofs | 205, 201, 196 | 396, 365, 342 |
| 10% invalid proofs | 215, 217, 211 | 370, 435, 414 |
| 50,000 nullifier queries/s, of which 25 to 34% were refused | 235, 222, 229 | 526, 457, 476 |

No valid payment was refused in these runs. None meets a p99 of 300 ms, and the query flood adds about 120 ms to it. Each
query is one call to the validator, and the flood raised the validator's CPU time by half. Sending queries in groups,
as the ledger checks of payments are, is the next thing to try.

## A measurement that failed

With all seven banks and the generator on one saturated 32-core machine without IFMA, only 2,300 to 3,700 payments/s
were acknowledged within their deadline, at 10 to 16 ms of worker CPU each where verification needs about 4. The
generator itself ran 1 to 7 s late, and a payment that commits after its deadline is not counted, so the run does not
separate duplicate work from late work. Overload with a 400 ms retry timeout therefore has no clean measurement.

## Grouped lookups

Lookups now wait 2 ms and share one call to the validator. With all seven banks on one 32-core machine, 8,000 payments/s
and 50,000 nullifier queries/s, every query was answered, and the payments' p99 was 269 ms with 10 ms seals and 288 ms with
20 ms seals (one run of 7 to 9 s each). The figures without grouping, above, are from other machines.

## Overload at full size

`overload.toml` with everything on one 32-core machine measured the generator again: it ran 8.7 s late, so 758,673 of 2.2
million payments missed their deadline, and only 25,109 requests were refused. 57,440 requests lost their connection, for
a cause that we did not find. With the banks confined to 16 cores the generator kept its schedule, 1.5 million requests
were refused, and goodput was 85% of the highest rate. Separate 4-core banks reached 81% at twice their capacity.

Both miss 90%, which the shorter runs above had met. Refused wallets retry until their deadline, so the request rate grows
to several times the offered load, and each refusal still costs an HTTP exchange, decoding and two hashes on saturated
cores. The freeze in that phase also discards a second of work.

We then tried refusing before decoding (`experiments/early-refusal`). The banks had 16 cores and 1% of the full state, and
got 20,000/s for 8 s, then 38,000/s for 20 s, without a freeze. The builds alternated. The generator lagged by 1 to 2.4 s.

| | Goodput at 38,000/s |
|---|---|
| The product | 16,743, 14,481, 16,117 |
| Refusal before decoding | 15,637, 16,597, 15,016 |

It gained nothing. In the product's profiles the cores were under 3% idle: field arithmetic took 47 to 49%, the kernel 10
to 16%, allocation and copying 9 to 10%, and HTTP 5 to 7%. Decoding and hashing are thus a small part of a refusal. At
16,000/s, seven verifications of 45 us each are 5 of the 16 cores. Reaching 90% seems to need fewer requests at the worker:
wallets that back off exponentially, or a rate limit in a proxy on other cores. Neither was tried.

## A collapse below capacity

One of nine `wasted-turns` runs, on `b772d44`, slowed down after 20 s for an unknown reason and never recovered: 168,942 of
384,315 payments missed their deadline, and one commit gap was 12 s. `retry-storm.toml` reproduces that on `2c7a784`, by
pausing three honest banks for 3 s. There, 122,898 of 320,171 missed it. Neither run had a checker violation, since the
checker excuses `overloaded`.

In the reproduction, the wallets made 4.1 million requests, 13 per payment, and the generator ran 1.6 s late at p99. Goodput
reached 23,034/s three seconds after the pause, and then fell to bursts with gaps of seconds. So the first recovery works, and
something later undoes it.

We guessed four causes: immediate retries, duplicates, longer consensus timeouts, and a generator on the banks' cores.

### The cause

Sampling every process's metrics each second showed the view timeout rising from 0.2 to 5.1 s **while the seven validators
together used 0.4 cores**, and acknowledgements taking 1.9 s with idle verifiers. The network was slow. Its emulator ran on
the simulated wallets' runtime, so their backlog delayed every message between banks. With the emulator on its own threads
and the product unchanged, the same workload missed no deadline. So the published collapse was a fault of the benchmark, and
none of the guesses named it. We should have read the metrics before guessing.

The accident was still a fair test of a slow network, and it exposed three faults of the product.

1. **The window took slow consensus for overload.** It was the rate times 1 s. When latency exceeds 1 s for a reason other
   than load, the rate is the window divided by the latency, so both shrink to the minimum. With 150 ms round trips and two
   faulty leaders, banks with spare cores refused a million requests in 18 s. The window now follows the two queues that load
   can lengthen, and ignores the wait for consensus between them. Scaling the targets by the view timeout was rejected,
   because saturated cores raise that too.
2. **Duplicates waited for a time fixed on arrival**, from an estimate that two wasted turns make far too short. They now
   wait for the execution of the other bank's batch, and the estimate is renewed. With 30 ms round trips, entry workers verified
   about 9,200 proofs/s for 8,000 payments/s before, and 8,100 after.
3. **The view timeout fed itself**: see [timeout-backoff.md](timeout-backoff.md#a-smaller-margin).

One run each, with `--preload-scale 0.01`. The slow network is `wasted-turns.toml --duration-scale 0.15 --round-trip-ms 150`.
Changes 1 and 2 were measured only together.

| Cumulative change | `retry-storm`: missed; refused; p50, ms | Slow network: missed; refused; p50 and p99, ms |
|---|---|---|
| None | 192,846; 2,486,154; infinite | |
| Emulator on its own threads | 0; 326,587; 616 | 894; 993,431; 3,946 and 9,150 |
| Two queues, and duplicates | 0; 118,068; 971 | 0; 0; 1,935 and 3,266 |
| Half the timeout margin | 0; 156,166; 460 | 0; 0; 1,024 and 1,890 |

The third row is worse than the second in `retry-storm`: refusals had been limiting the size of the blocks, and so hiding
fault 3. In the last row, refusals end with the pause, and latency is back at its earlier level four seconds later.

## Verifying during a stall

Run 10 of the [fault check](fault-check.md) paused three validators for 10 s, and 151 payments that arrived afterwards missed
their deadline. Workers had stopped admitting after 3 s without a checkpoint, so their verifiers idled for 7 s and then had
the whole backlog. A stalled worker now keeps admitting, up to the fixed limit. That alone would verify each payment at every
bank, since a duplicate is admitted after 3 s, so a duplicate whose wait began or ended in a stall gets `pending` instead.

Priority for old payments, by their anchor, was not built: under lasting overload it would serve those that are about to miss
their deadline. The fix does not help when workers are down too, since batches then get no certificate. Its price is that a
bank whose validator alone is cut off from its peers answers `pending` after 3 s, where it answered `unavailable` at once.

One run each on one machine, with the load of `retry-storm.toml` and that pause. The generator lagged by 2.6 to 3 s at p99.

| | Before | After |
|---|--:|--:|
| Missed deadlines; all arrived before the quorum returned | 26,542 | 19,390 |
| Seconds of arrivals with a p99 over 1 s | 19 | 15 |

On separate machines that left 9 late payments of the 151, and the backlog lasted as long as before. The history showed two more
faults. A full window refused the retries of payments that had already committed, so their wallets kept retrying. A worker now
looks up a refused payment if it has seen that payment's batch executed. And 18,386 requests lost their connection. By
calculation, certificates for all 65,536 open submissions exceeded the buffer budget, which closes the largest connection. With
a budget that holds them, one local run had no such failure, against 33,606 before. Neither fix has a test of its own.
Run 12 then passed, with no failed connection and 0.5 million refusals instead of 1.4 million.
