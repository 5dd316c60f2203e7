# Figures of earlier versions

This was the performance page until shortly before version 0.4.0. Each figure is of the commit that it names. [Performance](../docs/performance.md) has the current ones.

Load figures come from [`septet-bench`](../docs/benchmark.md) and release builds. Latency runs from a payment's scheduled arrival
to its verified certificate. It includes retries, and excludes the wallet's first proof. Every bank verifies every proof
and syncs before it signs. **Proofs are [simulated](../docs/benchmark.md#proof-sources) unless a row says otherwise.** Full size
is 25 million wallets and 1.1 billion nullifiers. [Storage](../docs/storage.md#capacity-for-one-and-ten-years) has the capacity plan.

**Unless a section says otherwise, figures are of version 0.1.0**, on one shared AMD EPYC virtual machine (32 cores, Zen 5, AVX-512 IFMA, 125 GB). Banks now sign only
final blocks, so a payment takes one more one-way delay than in those tables. Those payments were of the first circuit.

## The main job without AVX-512

These are three runs of `septet-bench run workloads/main-job.toml` at `08840828`, on a 32-core AMD EPYC virtual machine without IFMA that all banks and the generator shared. The next section
describes the workload. No run had a violation, and every payment was certified. The bank with the empty disk was not ready in all its roles when the load ended, 39 s after its start.
The host had other load. `6b253f1b` had a p99 of 257 to 264 ms before the faults on an idle one, and [alternating runs](account-operation-profile.md#on-a-busy-host) show no regression since.

| | Three runs | Target without IFMA |
|---|--:|--:|
| p50 before the faults, ms | 235, 186, 175 | |
| p99 before the faults, ms | **535, 340, 338** | 300 |
| p99 with two banks down, ms | **581, 307, 732** | 300 |
| p99 while they recover, ms | **563, 447, 1,134** | 300 |
| Freeze, from the fifth approval, ms | 173, 201, 173 | 300 |
| Reveal of 50,000 payments, s | **8.6, 6.5, 8.1** | 4 |
| CPU per payment, all seven workers, us | 1,710, 1,679, 1,709 | |
| The same for the validators | 756, 737, 646 | |

## The main job

`septet-bench run workloads/main-job.toml` offers 8,000 payments/s with 30 ms round trips, a freeze and a reveal. One bank is killed and one paused, and the
first returns with an empty disk. Wallets use the shipped wallet's submission policy. Every valid payment was certified, and the checker found no violation.

| | One machine, full size, three runs of `6a40377` | Seven machines, 1% of full size, one run of `f2b235a` | Target |
|---|--:|--:|--:|
| p50, ms | 94, 95, 94 | 102 | |
| p99, ms | 202, 281, 150 | 141 | |
| p99 before the faults, ms | 126, 110, 113 | At most 147 | 200 |
| p99 with two banks down, ms | 123, 138, 124 | At most 147 | 200 |
| p99 while they recover, ms | **245, 556**, 175 | At most 147 | 200 |
| Longest commit gap, ms | **257, 407**, 244 | 213 | 250 |
| Freeze, from the fifth approval, ms | 222, 222, 220 | 111 | 300 |
| Reveal of 50,000 payments, s | 1.9, 1.8, 1.8 | 2.9 | |

On one machine, the recovering bank installs 15 GB on the disk and the cores that all banks share. The seven machines had 8 cores each, with AVX-512 IFMA. The generator had an
eighth, and the faults were applied from outside the benchmark. The plot has the worst run.

![Latency and goodput of each second](one-machine.svg)

## Seven banks on one 32-core machine

These are three runs each of `septet-bench run workloads/NAME.toml` at `ce71ff9`: full size, 8,000 payments/s and 30 ms round trips. The 28 processes
and the generator share the cores and one disk, and the banks share the immutable base state through hard links. No run had a violation or a
missed deadline. The host's speed varies: in the first run of each row, a payment took about a quarter more CPU time.

| Workload | Condition | p50, ms | p99, ms | Target p99, ms |
|---|---|--:|--:|--:|
| `peak` | A freeze and a poisoned reveal | 103, 95, 94 | 164, 130, 127 | 140 |
| `wasted-turns --duration-scale 0.25` | Two Byzantine leaders | 103, 95, 93 | 332, 213, 189 | 250 |
| `delaying-leaders --duration-scale 0.25` | Two leaders just within every timeout | 105, 102, 93 | 275, 219, 245 | 250 |
| `dropped-payments` | Two entry banks drop payments | 137, 122, 119 | 253, 226, 224 | 300 |
| `wrong-clocks` | Two wrong clocks | 98, 93, 92 | 158, 122, 126 | 220 |
| `slow-disks` | Two slow disks | 101, 97, 97 | 250, 187, 190 | 220 |
| `erased-disks` | Two banks recover from empty disks | 158, 161, 140 | **336, 362, 435** | 220 |
| `uneven-round-trips` | 10 to 49 ms, and one bank at 90 ms | 100, 91, 91 | 207, 172, 172 | 220 |
| `freezes` | 3,000/s; p99 is of the phase with 2,000 freezes | 119, 93, 90 | 459, 298, 271 | 300 |

The longest commit gap of the last two runs was 156 to 270 ms, against a target of 250, and **379 ms** in `wasted-turns`.
The poisoned reveal of `peak` took **4.5, 3.4 and 3.3 s**, against 2, and CPU time per payment and bank was **353, 287 and 288 us**, against 265.
In single runs of `6a40377`, isolated freezes took 223 to 231 ms, and latency was normal 3 s after the 10 s without a quorum of `lost-quorum`.
[The journal](main-job.md#the-misses) explains each miss.

For scale, [UTT](https://eprint.iacr.org/2022/452) reports almost 1,000 private payments/s, and over 10,000 with 60 shards.
Those are its authors' figures, on other hardware and for another protocol.

### Distance from the limits

These are the means of the third `peak` run.

| | Measured | Limit |
|---|--:|---|
| Wait for the batch's seal, ledger check, and verification | 5.1, 0.8 and 2.5 ms | |
| Until five banks have verified and synced the batch | 39.8 ms | |
| From then until the certificate | 42.8 ms | |
| Whole time at the entry bank | 91.0 ms | 60 ms: that commit's [four one-way delays](stable-leaders.md) |
| Worker CPU per payment and bank | 199 us | 45 us: [a proof's multiplications](batch-verification.md) |
| Validator CPU per payment and bank | 89 us | |
| Largest worker; validator | 0.4; 2.2 GB | |

Signatures, syncs and each verifier call's final exponentiation follow the number of batches, so a payment costs less as
the load rises.

### Against the release and the baseline

Each pair of commits ran alternately, with the older one's workload file and `--preload-scale 0.01`. The baseline, `925c218`, verifies with `groth16::batch`.

| Workload | Commit | p50, ms | p99, ms | Worker CPU per payment and bank, us | Validator, us |
|---|---|--:|--:|--:|--:|
| `replay`: 8,000/s, 30 ms round trips | `0cf39a3` | 164, 165, 166 | 194, 200, 205 | 179, 179, 186 | 69, 71, 72 |
| | `6a40377` | 92, 94, 96 | 114, 128, 137 | 198, 203, 206 | 77, 80, 82 |
| `capacity --duration-scale 0.1 --rate-scale 0.15`: 3,000/s, no delay | `925c218` | 166, 188, 159 | 367, 428, 390 | 1,145, 1,132, 1,134 | 148, 148, 149 |
| | `6a40377` | 25, 26, 26 | 47, 71, 55 | 342, 342, 344 | 186, 190, 192 |

### Overload

These are single runs of `6a40377` with `--preload-scale 0.01 --thread-count 4` and no added delay: 30 s of `capacity.toml`, or 21 s of the overload in
`overload.toml`, at the `--rate-scale` that gives the rate. Each includes a freeze, and none had a violation. Overloaded banks starve a generator on the
same cores, so with `--bank-cores 0-15` the generator had the other 16.

| Cores of all banks | Offered, per s | Certified, per s | p99, ms | Freeze, ms | Generator lag, p99, ms |
|--:|--:|--:|--:|--:|--:|
| 32, with the generator | 25,000 | 24,568 | 608 | 103 | 173 |
| | 30,000 | 29,321 | 909 | 124 | 384 |
| 16 | 14,000 | 13,768 | 432 | 124 | 4 |
| | 19,000 | 18,525 | 3,943 | 235 | 21 |
| 16, `overload.toml` | 28,000 | 17,429 | infinite | 363 | 693 |
| | 38,000 | 17,483 | infinite | 322 | 3,936 |

Goodput under overload is thus **94% of that at 19,000/s, against a target of 95% of capacity**. It is 86% of the 20,346/s at which the backlog then drained.
The target of 45,000/s on 32 cores is [missed](scale-out.md).

At `0cf39a3`, `retry-storm.toml` offers 8,000/s with two Byzantine leaders and 300 ms retries, and removes the quorum for 3 s. In one run on
all 32 cores, no payment missed its deadline, and p99 was under 1 s again for arrivals 3 s after the quorum's return.
[The journal](recovery-times.md) has longer outages.

### Court orders

At `0cf39a3`: `reveal.toml` (three runs) and `reveal-large.toml --duration-scale 0.5`, beside 100 payments/s. Two banks send bad shares,
and every run named exactly those two. Time runs from the fifth approval to the last verified plaintext.

| Payments | Time | Largest console | Largest custodian |
|--:|--:|--:|--:|
| 50,000 | 1.4 to 1.6 s | 202 MiB | 88 MiB |
| 500,000 | 15.0 s | 482 MiB | 119 MiB |

### Changes of rules, keys and operators

`septet-bench run workloads/NAME.toml`: 1,000 payments/s for 45 s with 30 ms round trips. These are the last three complete runs of each, with the optimized
development build of this version, on a machine whose load average was 50 to 165, so the times are pessimistic. Every payment was certified.

| Workload | Longest commit gap | p99 | History check |
|---|--:|--:|---|
| `reconfiguration`: new rules and six new keys while two banks are down | 0.9 to 1.7 s | 1.2 to 2.4 s | No violation |
| `stolen-keys`: a new operator, beside its predecessor and two Byzantine banks | 1.4 to 2.4 s | 1.7 to 4.4 s | No violation |

One run of `stolen-keys` with the release build of `6a40377` on a quiet machine had a gap of 1.3 s, a p99 of 1.4 s and no violation.
In those runs, every validator opened its store again. Now only the changed bank does, which matters if two others are down.

`committee-change` replaces one bank's keys at full size under 8,000 payments/s. Two release runs of `08840828`, on the busy machine without IFMA, had a longest commit gap of 0.45 and 0.89 s,
a p99 of 1.5 and 3.8 s, and no violation.

### Shard failures

**`septet-bench run workloads/shard-failures.toml` fails on one machine**, with `unsettled_payment`. These are single runs on a busy 32-core AMD EPYC without IFMA, which all 28 shard machines shared with the banks.
[The journal](index-shards.md#failed-runs-on-one-machine) has each phase.

| Offered, per s | Commit | Without a certificate | Longest commit gap, s; the target is 2 | First phase that misses deadlines at p99 |
|---|---|--:|--:|---|
| 6,000 | `08840828` | **145,499** of 480,814 | **2.2** | The one without a fault |
| 2,400 (`--rate-scale 0.4`) | `6cebbaa4` | **18,885** of 192,477 | **2.1** | The one in which a machine returns with an empty disk |

## Several machines per bank

These are single runs of the change that added [relayed proofs](../docs/arithmetic.md#which-proofs-are-valid), on top of `f0fcdd8`, at 1% of
full size. The machines were shared 8-core AMD virtual machines **without AVX-512 IFMA**. Round trips took 30 ms between any two, also
inside a bank and to the generators. The command is `septet-bench run FILE --network net --generator-count N`, where the file has the
traffic of `scale-out.toml`, five rising steps of 5 to 6 s, and 10 to 12 s of overload. No run had a violation.

| Machines; workers | Generators | Steps, 1,000/s | Highest step with p99 under 1 s; its p99, ms | Best goodput of a step | Overload: offered; goodput | Generator lag, p99, ms |
|---|--:|---|--:|--:|--:|--:|
| 1; 1 | 2 | 4, 6, 8, 10, 12 | 10,000; 608 | 10,075 | 20,000; 11,476 | 10 |
| 2; 2 | 4 | 8, 12, 16, 20, 24 | 16,000; 551 | 17,039 | 40,000; 17,385 | 8 |
| 4; 3 | 8 | 16, 24, 30, 36, 42 | 30,000; 697 | 36,021 | 72,000; 32,357 | 80 |
| 8; 7 | 16 | 30, 50, 65, 80, 100 | None | 34,885 | 160,000; 33,856 | 5,985 |

The first step has a freeze, which took 232 to 553 ms. That step's p99 was 0.9 to 1.6 s. With eight machines, the validators'
[preparation of blocks](scale-out.md#what-limits-each-size) was the limit. Its note hashing now uses more cores, and the table has
not been measured with that.

[One validator alone](../docs/benchmark.md#one-validator-alone) has that change. These are three runs of `measure_replayed_input` with
`SEPTET_DURATION_S=5`, on eight cores of an idle Zen 3 machine without AVX-512 IFMA. CPU time includes the eight mock workers.

| Offered, per s | Certified, per s | p99, ms | Preparation of a block, median, ms | CPU per payment, us |
|--:|--:|--:|--:|--:|
| 8,000 | All | 6.0 to 6.3 | 1.6 to 1.7 | 79 to 84 |
| 60,000 | All | 16 to 18 | 6.3 to 6.4 | 43 to 45 |
| 200,000 | 131,000 to 135,000 | 2,400 to 2,600 | 14.0 to 14.7 | 39 to 40 |

On eight Zen 5 cores with IFMA, one run of `6a40377` carried 300,000/s for 30 s, with a p99 of 96 ms and 16 us of CPU per payment. This replay has no consensus, queries or base state.

## Cryptography

One core, with `RAYON_NUM_THREADS=1`, while the wallet's benchmark used eight others. Both sides of
each row are from the same run.

| Operation | Septet | Compared with | Ratio | `cargo bench -p` |
|---|--:|--:|--:|---|
| Decode and verify a proof, batch of 16 | 95 us | `groth16::batch`: 642 us | 6.7 | `septet-curve --bench verifier` |
| The same, batch of 256 | 64 us | 562 us | 8.8 | |
| The same with AVX2 on an idle Zen 3 machine, batch of 256, `0f59f9f0` | 215 us | 660 us | 3.1; [later changes](avx2-backend.md#results) saved about 10% more | |
| The same on the portable backend | 390 us | 660 us | 1.7 | |
| Prove a real payment | 348 ms | bellman: 2,605 ms | 7.5 | `septet-proof --bench prover` |
| Compute and prove one bank's 50,000 shares | 0.83 s | One by one: 20.4 s | 25 | `septet-escrow -- 50000` |
| Verify them | 0.37 s | One by one: 13.2 s | 36 | |

## Wallet

`tools/measure-latency/measure-latency` times the real commands with **real proofs**, beside 1,000 simulated payments/s and with 30 ms round trips between all servers. Each payer has been
idle for 5 s. The faults are two banks, one relay and one mailbox host, all paused. These are three runs of `3c0b8585` on an idle 32-core AMD EPYC (Zen 3, AVX2) that all processes shared.
A run has about 40 payments for each cell, so its p99 is its slowest payment.

| | Without faults | With faults | Target |
|---|--:|--:|--:|
| From the start of `pay` to the shop's `paid`, on 8 cores at 30 ms: p50, s | 0.76, 0.77, 0.75 | 0.76, 0.76, 0.75 | 0.8 |
| Its p99, s | 0.84, 0.92, 0.84 | 1.07, 1.09, 0.99 | 1.5 |
| The same on 2 cores, 160 ms from the relay: p50, s | 1.75, 1.82, 1.72 | 1.74, 1.83, 1.75 | |
| Its p99, s | 1.97, 2.04, 2.05 | 2.27, 2.55, 2.04 | 3 |
| `request`, slowest, ms | 85, 82, 80 | 76, 95, 74 | 100 |
| A `sync` that finds five recent payments: p50, s | 0.51, 0.53, 0.53 | 0.92, 0.94, 0.94 | 1 |
| Its slowest, s | 0.54, 0.54, 0.55 | **1.19**, 1.00, **1.19** | 1 |
| Its traffic, p50, kB | **144, 151, 138** | **103, 105, 110** | 100 |

[The journal](wallet-latency.md) has the trace of a payment. A sync after 90 days, a payroll of 10,000 rows and a shop at 100 sales/s have not been measured.

### Whole payments under load

`workloads/whole-payments.toml` runs thousands of the shipped wallets with simulated proofs, while two banks, a relay and a host fail and orders run. These are single runs with
`--duration-scale 0.5` on a 32-core AMD EPYC without IFMA. **The target of 3,000/s on one machine is missed.**

| Offered | Result |
|---|---|
| 510/s (`--rate-scale 0.17`) | At `08840828`, on a busy host, all 30,489 payments were paid without a violation. Settlement had a p99 of 942, 1,357 and 548 ms by phase. From `pay` to the payee's report took 1.2 s at p50 and 3.2 s at p99 |
| 1,000/s | Overloaded, at `6b253f1b`. Only 601/s were paid, and the payee's report took 23 s at p50. The generator's wallets lacked processor time, so this is not the servers' limit |

At 510/s, a whole payment took 50 ms of CPU time, including all fixed costs: 21 in the wallets and their simulated proofs, 23 in the seven banks, 3.6 in the hosts and 3.0 in the relays.
[The journal](whole-payments.md) counts its requests.

## Console

`cargo build --release && cargo bench -p septet-bench --bench console` runs seven banks on the 32-core machine, with
simulated payment proofs. Times are those of the HTTP requests, without a browser's rendering. Each is the **slowest** request
of its run. The last column is one run with `-- --row-count 1000000 --order-count 2`.

| | 50,000 rows, three runs | Target | 1,000,000 rows |
|---|--:|--:|--:|
| Preview of a CSV file | 0.58 to 0.61 s | 2 s | 11.8 s |
| Preview of an XLSX file | 0.52 to 0.54 s | 2 s | 11.8 s |
| Fifth approval to stored result | 1.7 s | | 32.4 s |
| Result page | 13 to 15 ms | 200 ms | 146 ms, then 2 ms |
| Search in the result | 5 ms | 200 ms | 57 ms |
| CSV export | 0.16 to 0.18 s | 2 s | 3.3 s |
| XLSX export | 0.57 to 0.72 s | 2 s | 13.8 s |
| Evidence bundle, which verifies every share again | 0.93 to 0.96 s | 2 s | 25.1 s |

| Queue, median of each run | |
|---|--:|
| First page, 50 orders | 1.7 to 1.9 ms |
| First page, 10,400 orders (five years) | 1.7 to 2.1 ms |
| Last page, active freezes or a search for a case, of 10,400 | 2.4 to 4.9 ms |

## Statements, holds and deposits

These are release builds of `6cebbaa4` on a 32-core AMD EPYC (Zen 3, AVX2) whose host had other load. **No other payments ran meanwhile.**

| Operation | Runs | Result | Target |
|---|--:|--:|--:|
| A [statement](statements.md#measurements) of 54,670 payments over 24 months, with one mock validator for all banks | 2 | 34.9 and 35.6 s | 60 s |
| A [batch](court-batches.md#measurement) of 27,000 holds, from upload to verified evidence; accounts opened with simulated proofs | 1 | 2.1 s | 15 min |
| A batch of 22,000 seizures from those accounts, each with one month of history | 1 | 52 s | 15 min |
| Five consecutive batches of 10,000 deposits, per s, before the console got a [larger page cache](books.md#why-batches-slowed-down) | 1 | 1,648, 1,168, 1,097, **992, 927** | 1,000 |

```sh
cargo test --release -p septet-custodian --test custodian -- --ignored --nocapture --test-threads 1 measure
cargo build --release && cargo bench -p septet-bench --bench court_batches
cargo test --release -p septet --test console measure_bulk_deposits -- --ignored --nocapture
```

## The store

Full size, confined to eight cores with `taskset`. Each range is of three runs of
`cargo bench -p septet-store --bench store -- --base-account-count 25000000 --base-nullifier-count 1100000000`.

| Operation | Result |
|---|---|
| Execute, log and sync 100,000 payments/s, in blocks of 3,000 | 12 to 14 us of CPU each; a block takes 15 to 19 ms at p50, and 20 to 25 ms at p99 |
| Disk and memory | 1.08 kB per payment; 2.8 to 2.9 GB |
| Check 100 new payments | 0.11 to 0.23 ms |
| Find a payment and build its certificate | 25 to 36 us |
| Read a tile | 14 to 17 us |
| Read a bucket of about 16 notes | 0.08 to 0.51 ms |
| Read 1,024 random entries with their paths | 11 to 14 ms |
| Freeze 100,000 accounts | 0.26 s |
| Freeze one more account, after a million | 2.4 to 2.6 ms |
| Open with an empty page cache, and replay 114,000 payments | 1.1 to 1.2 s |
| Open with a million frozen accounts | 2.6 to 3.0 s |
| State transfer without a network, both sides in turn | 148,000 to 166,000 payments/s |
| Build the base state | 54 to 56 s |

## Storage and recovery

Each figure is of one run, unless its row says otherwise. "Ready" here means that a bank has caught up and votes. Its validator's `/ready` also waits for its history.

`recovery-history.toml` wipes a bank twice at full size under 8,000 payments/s. Commit `6a40377` ran it on tmpfs, with `--segment-directory`. All 9,718,928 payments
were certified without a violation, and the 462 s at 18,000/s between the recoveries had a p99 of 149 ms.

| Payments of history | Empty disk until the whole bank is ready | p99 of that phase |
|--:|--:|--:|
| 1 million | 35.0 s | 119 ms |
| 10 million | 29.3 s | 114 ms |

`archive-latency.toml --preload-scale 0.25` offers 2,000 payments/s. On a quiet 32-core Zen 3 machine without IFMA, commit `859d024` had no violation:

| Phase | p50, ms | p99, ms |
|---|--:|--:|
| No archiving and no certified snapshot | 110 | 155 |
| Both | 108 | 151 |
| One bank down | 108 | 150 |
| The 90 s from that bank's start with an empty disk. Its validator was ready after 15.9 s, and its console after 16.3 s | 110 | 165 |

In `archive-reveal.toml`, at `6a40377` with IFMA and on tmpfs, a reveal of 50,000 payments from a directory archive took 2.4 s. The p99 of its phase was 105 ms, against 99 before it.

`archive-hour.toml --rate-scale 0.1667 --preload-scale 0.01 --thread-count 2` offers 500 payments/s for an hour. It ran in the development profile,
on tmpfs, on a 32-core machine that other work saturated. All 1,803,576 payments were certified, 3,015 of them with real proofs, and there was no violation.

| Case | Result |
|---|---|
| Growth of a ledger store from minute 10 on, at the four banks without a fault | 56 to 58 bytes per payment |
| Empty disk, with the bank's own archive and 0.6 million payments | The whole bank is ready in 19 s, and has its history after 118 s |
| Two banks without disks and archives, with 1.2 million | Ready in 7 s, with their history after 80 s |
| Reveal of 50,000 payments, 96% of them past the retention period, at 20 ms per request to SeaweedFS | 18.7 s from the fifth approval |

The next table is of builds from `57a9cc9` to `b74abe8` at full size. Each bank had its own shared AMD EPYC virtual
machine without AVX-512, 30 ms from the others and 20 ms from its SeaweedFS server. [The journal](archive-under-load.md) has the
method, and the violations that those runs' history checks reported.

| Case | Result |
|---|---|
| `retention.toml`, an hour at 3,000/s on 4 cores per bank: growth of a bank's data from minute 10 on | 46 to 56 bytes per payment |
| Empty disk until the validator is ready, under 8,000/s on 8 cores per bank, with 1 million payments of history | 75 s |
| The same with 8 million, for two banks at once | 79 and 86 s |
| The same with 10 and 12 million, while another bank fills its gap | 104 and 108 s |
| Catching up under that load, which takes 87% of the cores: after 20 s by blocks, and after 120 s with a snapshot | 40,000 and 230,000 payments/s |

These are of the development profile.

| Case | `cargo bench -p septet-store --bench` | Result |
|---|---|---|
| Install of the keys of 1 and of 10 million payments, both sides in one process with four threads, on a loaded machine | `store -- --duration-s 11`, and `103` | 0.5 and 1.5 s; 0.26 us of CPU per key in the second |
| Lookup in an index of 17.3 GB, on one core with 4.2 GB of memory; three runs of `b8d4e0d` | `lookups` | 1.11 to 1.12 page reads, and 3.2 to 3.4 kB from the disk |
