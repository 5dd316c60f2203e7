# Measurements of links, overload, shops, payrolls and court orders

Many targets of version 0.4.0 had never been measured. Every figure here is of a release build on an otherwise idle 32-core AMD EPYC virtual machine
(Zen 3, **without AVX-512 IFMA**, no steal time), which all processes shared. **Each is of one run**, so it is also the worst run. Misses are bold.
The background payments and a shop's customers have simulated proofs. The shop, the payroll and the timed commands make real ones.
The runs of `a86139cc` and `32eeaec1` also had the changes to the measuring code that precede this file in the history.

## Links and floods

The command is `septet-bench run workloads/NAME.toml`. None of these runs had a violation.

| Workload | Commit | Result | Target |
|---|---|---|---|
| `slow-links` | `c48464dd` | 1,171/s, which is **about 78%** if the links carry half of 3,000/s. The freeze took 566 ms | 90%; 1 s |
| `slow-return` | `c48464dd` | The bank was ready after 32.6 s, and voted when two others failed. The report does not count its bytes | 1.3 times the gap |
| `packet-loss` | `c48464dd` | p50 171 ms, p99 242 ms | 500 ms |
| `freezes` | `c48464dd` | Isolated freezes took 141 to 166 ms. Four sampled from the run of 2,000 took **7.4 to 13.6 s**. Payments had a p99 of 473 ms, and one of 144,983 missed its deadline | 2 s; 1 s |
| `invalid-proofs`, 30 s at 1% of full size | `c48464dd` | 8,000/s and 800 invalid proofs/s: p50 349 ms, **p99 2,872 ms**. The cores were 9% idle | |
| The same at 3,000/s, with 30,000 status queries/s and 0.1% invalid proofs | `32eeaec1` | p50 121 ms, p99 161 ms | Twice the normal p99 |
| The same with 3,000 invalid proofs/s instead | `32eeaec1` | p50 212 ms, **p99 414 ms**. The workers took 6,784 us per valid payment | Twice the normal p99, at ten times as many |

The normal p99 at 3,000/s is about 160 ms. The generator sends at most one invalid proof per payment, and that already misses the target.

A freeze or an urgent hold that follows others waits for the freeze interval, which grows from 3 to 24 s during a run. Our first benchmark placed urgent orders 4 s apart, and they took
0.2, 5, 11, 11 and 20 s in the development profile on a saturated machine. The 2 s for an urgent freeze therefore hold amid routine holds, and not amid freezes.

## Capacity and overload

These are 20 s of `capacity.toml` at `c48464dd`, with `--preload-scale 0.01 --thread-count 4`. We did not run `fa8179a` beside it, so the target of twice its capacity is not verified.

| Offered, per s | p50, ms | p99, ms | Generator lag, p99, ms |
|--:|--:|--:|--:|
| 9,800 | 86 | 622 | 13 |
| 11,900 | 199 | 694 | 68 |
| 14,000 | 536 | 3,721 | 164 |

For `overload.toml`, the banks had 16 cores and the generator the others. We changed its phases to 7,140/s for 10 s, 14,280/s for 60 s, and 5,712/s for 20 s. The first rate is 60% of the capacity on 32 cores.
That guess was too low: the banks certified up to 12,900/s, so the overload was less than twice their capacity.

| Commit | Goodput under overload, per s | Freeze, ms | Until the p99 of new payments is under 1 s; the target is 3 s | Violations |
|---|--:|--:|--:|---|
| `c48464dd`, whose processors waited 30 s in all for the host's | 8,627 | 272 | **18 s** | One `unsettled_payment` |
| `32eeaec1` | 10,529 | 279 | **10 s** | None |

Refused wallets retry until their deadline of 10 s, and the oldest go first, which probably explains the slow return.

The violating payment was a real wallet's. An attempt had committed, and a later one got `repeated_id`. The wallet then looks up the earlier certificate, which the recorder did not see.
The recorder now takes the reference that `pay` returns, and the checker compares it with the ledger. We found that cause by reading, and have no test that provokes it, so the second run does not prove the fix.
The wallets of a `[wallets]` table still have this gap.

## Shop, payroll and restore

The tests are in `crates/septet/tests/wallet`. The shop and the payroll had 16 cores, beside 1,000 other payments/s.

| `measure_sales` | 100 sales/s for 40 s, `a86139cc` | 40 sales/s for 60 s, `32eeaec1` | Target |
|---|--:|--:|--:|
| Backlog of notes | **Grows by about 50 a second** | At most 103 | None at 100/s, with IFMA |
| CPU time per sale | 240 ms | 268 ms | |
| From the certificate to `paid`: p50, p99 | 18, 62 ms | 12, 35 ms | |
| A refund: p50, slowest | **9.4, 17.6 s** | **5.3, 9.8 s** | 2 s |
| Ready after a kill | 0.3 s | 0.3 s | 10 s |
| Ready from a backup that lacks all sales; its list is complete | 0.7; 20.9 s | 0.7; 12.7 s | 10 s |

An idle shop refunds in 0.52 s. At 40 sales/s the shop uses 11 of its 16 cores. We did not find out whether the refund then waits for processors or for a running sweep of its subaccount.

| Test, at `a86139cc` | Result | Target |
|---|---|---|
| `measure_interrupted_payroll` with 1,000 addresses, killed after 25 s | 180 s, and the balance was exact. Most of that is [a fixed cost](wallet-throughput.md), and 10,000 rows were not run | 10 minutes |
| `measure_restore`: 1,000 payments among 50,000 others, without a scan or other load | 2.2 s and 31 MB | 30 s |
| `measure_webhooks` at 20 sales/s | From `paid` to the webhook: p50 1 ms, p99 8 ms | |

## Commands on a busy ledger

A script timed the real commands at `a86139cc`, on 32 cores beside 900 payments/s without added delay. Each row has 5 or 10 samples, or one.

| | Median, s | Slowest, s |
|---|--:|--:|
| `request` | 0.06 | 0.08 |
| `pay` | 0.52 | 0.59 |
| From the start of `pay` to a shop's `paid` | 0.55 | 0.63 |
| The same to the exit of `request --wait`, which reads every 4 s | 3.29 | 3.29 |
| A `sync` that finds one payment | 0.19 | 0.19 |
| A restore after five payments | | 0.69 |
| A payroll of ten requests | | 18.0 |

`whole-payments --rate-scale 0.17 --duration-scale 0.5 --preload-scale 0.01` at `32eeaec1` paid 496/s without a violation. From `pay` to the payee's report took 0.7 s at p50 and 2.2 s at p99.
Its 46 syncs after a modeled absence of 7 or 90 days took **1.3 s** at p50 and **5.8 s** at most, against a target of 1 s. Other syncs took 0.7 s at p50, on cores that were about 20% idle. No method ages a real ledger by 90 days.

## Court orders beside payments

`cargo bench -p septet-bench --bench court_batches` offers 3,000 payments/s with 30 ms round trips. One bank is down and one sends bad shares. No payment missed its deadline, and the checker reported nothing
but the debtors' openings, which the history does not record. The p99 is that of each second's payments, as the median and the maximum over the step's seconds.

| Step | 800,000 frozen accounts, `a86139cc` | p99, ms | None, `32eeaec1` | p99, ms | Target |
|---|--:|--:|--:|--:|--:|
| No order | | 158; 560 | | 161; 586 | |
| An urgent hold, from the fifth approval | 160 ms | 164; 176 | 138 ms | 154; 164 | 1 s |
| 27,000 holds, from upload to verified evidence | 6.0 s | 189; **3,421** | 4.2 s | 178; **1,797** | 15 minutes, p99 unchanged |
| An urgent freeze amid 1,000 routine holds | 409 ms | 161; 473 | 239 ms | 157; 642 | 2 s, p99 1 s |
| 22,000 seizures | 137 s, the last 27 without load | 205; not recorded | 150 s | **184**; 495 | 15 minutes, p99 unchanged |

A batch of holds invalidates the proofs in progress, and the banks and then the wallets hash 27,000 changes before anyone can prove again. That probably explains its slow second.

## Faults, deposits and cryptography

These are single runs of `30e2c774` on the same kind of machine, but **on a busy host**. The programs were built together with tests, so they had the features of the development dependencies. No workload had a violation or a missed deadline.

| Workload | Steal time | p50, ms | p99, ms | Longest commit gap, ms |
|---|--:|--:|--:|--:|
| `shard-failures --rate-scale 0.4` | 23% | 171 | 558. By phase: 845, 473, 208, 185 | 397 |
| `committee-change` | 13% | 893 | **8,903** | **1,065** |
| `wasted-turns --duration-scale 0.25` | 5% | 226 | **1,425** | **1,392** |
| `delaying-leaders --duration-scale 0.25` | 7% | 285 | **471** | 220 |

The shard workload had failed at this rate before [its fix](index-shards.md#why-a-refill-stopped-execution). Its slowest phase is now the first, which has no fault. We did not run its full 6,000/s again.
In `committee-change`, workers refused 163,055 submissions as overloaded, and the generator lagged by 1.1 s at p99. Two runs of `08840828` had a p99 of 1.5 and 3.8 s. One run cannot separate the host from the code.

Five batches of deposits ran at 1,367, 955, 934, 681 and 720 per second, with 13% of steal time. So the [larger page cache](books.md#why-batches-slowed-down) is not shown to meet the target of 1,000.

The cryptography benchmarks had one thread and no steal time. Our timeout of 100 s ended those of the prover and of the shares before their last comparisons.
The benchmarks of the console, the store and statements, and `dropped-payments`, were not run again.

## The last runs

These are of `346092d6`, on an idle Zen 3 machine without steal time. The programs were built apart from the tests. No workload had a violation or a missed deadline.

| `main-job` at full size | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| p50 by phase, ms | 170, 180, 286 | 180, 182, 265 | 173, 179, 253 |
| p99 by phase, ms | 306, 297, 519 | 359, 456, 494 | 338, 289, 417 |
| Longest commit gap, ms | 288 | 391 | 319 |
| Freeze, ms; reveal, s | 167; 6.6 | 162; 7.9 | 169; 6.2 |
| All workers; all validators, us per payment | 1,695; 771 | 1,719; 749 | 1,666; 735 |

The cores were about 20%, 40% and 10% idle in the three phases. The other rows are single runs.

| Measurement | Settings | Before | Now |
|---|---|--:|--:|
| A refund at 40 sales/s: p50, slowest | `SEPTET_SHOP_SECONDS=60 SEPTET_SHOP_RATE=40 SEPTET_SHOP_REAL_PAYMENTS=0` | 5.3, 9.8 s | **5.0, 10.1 s** |
| The same at 100 sales/s | `SEPTET_SHOP_SECONDS=40 SEPTET_SHOP_REAL_PAYMENTS=0` | 9.4, 17.6 s | **10.9, 20.2 s** |
| A payroll | `SEPTET_ROW_COUNT=1000 SEPTET_KILL_SECONDS=25` | 180 s | 160 s |
| The slowest sync of `measure-latency`: without faults; with them | Its defaults | 0.55; 1.19 s | 0.72; **3.8 s** |
| Its traffic at p50 | | At most 151; 110 kB | **200; 158 kB** |
| `whole-payments`, from `pay` to the payee's report: p50, p99 | As above | 0.7, 2.2 s | 0.7, 4.8 s |
| Its syncs after a modeled absence: p50, slowest | | 1.3, 5.8 s | **1.2, 5.3 s** |

**The [change to refunds](wallet-throughput.md#a-refund) gained nothing here**, although its model predicted 0.7 s. That model omits the processor time that sweeps take from an account proof. We did not find the cause.

The slower sync with faults is probably the price of [waiting for a slow host](mailbox-slow-hosts.md). We did not trace it, or the larger traffic. The "before" of both rows is the worst of three runs of `3c0b8585`.
