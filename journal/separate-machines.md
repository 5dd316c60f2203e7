# Runs on separate machines

These figures are of earlier builds. Repeating them takes over 100 core-hours, which were not available, so they are not
part of the [performance page](earlier-figures.md). The first two sections are of `2028915`. Admission, the seal interval,
the view timeout, the wallet's sync and some key commands have changed since. The scripts of the set-up pass are not in the
repository.

## One 4-core machine per bank

Each bank runs its four processes on one virtual machine with 4 AMD EPYC cores (Zen 5, AVX-512 IFMA) and 16 GB of
memory, so its own 18.5 GB copy of the full-size state does not fit in memory. The machines are shared, so their speed
varies, and their network tunnels use the same cores. Because the tunnels' MTU is 60 kB, `net.ipv4.tcp_rmem` is
`4096 4194304 33554432`. Round trips take 30 ms between banks, and wallets have no added delay. One 8-core machine
generates the load unless a command has `--generator-count`.

Every load run below is at full size, and none had a violation. Bold figures miss their target. The banks are
[prepared](../docs/benchmark.md#banks-on-other-machines) from `peak.toml` or `sustained.toml`, and each command follows
`septet-bench run --network net workloads/`.

### At 8,000 payments/s

Each row is one run. No payment missed its deadline. The target for p99 is 300 ms.

| Load | p50, ms | p99, ms | Command |
|---|--:|--:|---|
| With a freeze, and a reveal with two banks' bad shares | 191 | **359** | `peak.toml` |
| With 20,000 status queries/s, all answered | 192 | 254 | `replay.toml --duration-scale 3 --status-query-rate 20000` |
| With 10% invalid proofs added | 209 | **323** | `invalid-proofs.toml --duration-scale 0.65` |

In `peak.toml`, the freeze took effect 249 ms after its fifth approval. The reveal of 50,000 payments named exactly the
two banks and took **7.2 s**, against a target of 5 s: payments alone use 66 to 73% of each bank's cores. The generator
used 1.1 cores, and sent 99% of the payments within 4 ms of their arrival.

### Latency against offered load

`load-steps.toml --generator-count 3`. Goodput peaks at about 17,800 payments/s, and p99 is under 1 s up to 16,000.

| Offered, per s | 500 | 3,000 | 8,000 | 12,000 | 16,000 | 20,000 | 30,000 | 40,000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Certified, per s | 496 | 2,953 | 7,939 | 11,821 | 15,767 | 17,778 | 15,586 | 13,763 |
| Refused requests, per s | 0 | 0 | 0 | 0 | 0 | 3,897 | 46,990 | 125,309 |
| p50, ms | 157 | 165 | 192 | 228 | 325 | 824 | 5,237 | 8,936 |
| p99, ms | 222 | 212 | 255 | 361 | 627 | 9,058 | infinite | infinite |

![Latency and goodput against offered load](load-steps.svg)

A refused wallet waits 2 s before it tries the next bank, so each refusal adds that much to its payment's latency.

`overload.toml --rate-scale 0.8 --duration-scale 0.8 --generator-count 3` offers 16,000/s, then 32,000/s for 24 s with a
freeze, then 16,000/s again:

| At 1.8 times the peak goodput | Result |
|---|---|
| Goodput | **13,552/s, 76% of the peak**, against a target of 90%. It is 15,800/s before the freeze, and 16,533/s in the last phase |
| Refusals | All 293 that a separate client received were HTTP 429 with `Retry-After: 1`, after a median of 7 ms and at most 54 ms |
| Memory | At most 359 MiB per worker and 2,105 MiB per validator; 249 and 2,065 MiB before the overload |
| Freeze | In effect 436 ms after its fifth approval |

Goodput falls because the cores are saturated and refusals use them too: with the wallets' retries, each bank refuses
about 17,000 requests/s by the end of the phase. Refusals continue throughout the last phase, in which 8% of the payments
miss their deadline. The generators are not the limit: in both runs they sent 99% of the payments within 8 ms, and used
a mean of at most 4.5 of their 24 cores.

### Restart and recovery

The time runs from starting a bank's processes until `septet bank status` succeeds. The page cache is empty. The targets
are 30 s for a restart and 15 minutes for an empty disk.

| Case | Load, per s | Ledger, million payments | Time, s |
|---|--:|--:|--:|
| One bank after SIGKILL, while another is down; three banks in turn | 3,000 | 0.7 to 1.1 | 2.0 to 2.5 |
| One bank with an empty disk, while another is down: it downloads the base state too | 3,000 | 1.6 | 148 |
| One bank that was down for ten minutes, including 26 s of state transfer | 3,000 | 2.0 | **32** |
| All seven banks after SIGKILL | 0 | 2.1 | 2.6 to 2.7 |

The first three cases are one run of `sustained.toml --duration-scale 0.19`, with the processes killed from outside. All
its 2,052,549 payments were certified, with a p99 of 249 ms and no commit gap over 260 ms.

### Setting up a consortium

These times are from one scripted pass through the [operator's guide](../docs/operator-guide.md) and
[key management](../docs/key-management.md), with the Debian package and without systemd. Each bank has one shared 4-core AMD
EPYC virtual machine, and round trips between banks take 30 ms. The ledger starts empty, and only public files pass between
banks. Ranges are over banks.

| Step | Time |
|---|--:|
| From `septet bank run` until the escrow key exists and the bank is ready | 1.2 to 1.4 s |
| The proof ceremony with two [cheating banks](../docs/byzantine-banks.md#cheating-in-the-ceremony) and no turn timeout | 3 min 41 s |
| `septet ceremony run` afterwards, at a cheating or rebuilt bank | 142 to 156 s |
| `septet ceremony verify` | 138 to 157 s |
| Replacing all seven decryption keys, then resharing | 3.3 to 3.4 s |
| Restarting each bank in turn, from SIGTERM until it is ready | 0.8 to 1.2 s |
| A destroyed bank, restored from its backup on a new machine, from `septet bank run` until it is ready | 3.3 s |

One cheating bank posted altered bytes, and every honest bank named it. The other approved different parameters. The
ceremony's time includes 4.5 s for which the fifth honest bank was paused, to check that this approval did not count.

During the last three steps, 21 wallets ran `septet wallet pay --batch` with real proofs. They made 2,160 payments in
151 s, or **14 payments/s, at which proving saturates their one 8-core machine**. None failed, and the payers' and the payee's
balances matched the payments exactly. With two other banks stopped, the rebuilt bank helped to reveal a payment from
before the resharing and to identify its sender. The evidence of both orders verified offline. The ledger ended with
2,832 entries.

## Several 8-core machines per bank

The state is full size, and round trips between banks take 30 ms. With four machines, one runs the validator and each
other one a worker. They are shared AMD EPYC virtual machines (Zen 5, 32 GB), whose network tunnels use the same cores,
with BBR and the [larger TCP receive buffer](../docs/operator-guide.md#size-a-bank). Five more machines generate the load. None of
these runs had a violation or a missed deadline. The checker read each ledger after its validators were killed and restarted.

```sh
septet-bench run workloads/scale-out.toml --duration-scale 0.3333333 --network net --generator-count 5 --listen 0.0.0.0:9000
```

**At 100,000 payments/s for 20 s, four machines per bank met the p99 target of 1 s in two runs of three.** Each starts from
idle, with a new ledger on the same machines.

| Payments | Refusals | p50, ms | p99, ms | Longest commit gap, ms | Most CPU steal at a validator, cores | Its largest lag, blocks |
|--:|--:|--:|--:|--:|--:|--:|
| 1,999,059 | 279,460 | 312 | **2,216** | 273 | 2.3 | 44 |
| 1,999,059 | 3,211 | 309 | 612 | 277 | 1.5 | 7 |
| 1,999,058 | 18,514 | 308 | 818 | 233 | 1.8 | 11 |

There is little margin. The same validator lost the most cores to steal time in every run, and its executor was busy for 95
to 97% of the time, against 49 to 86% at the others. In the first run, its tunnels also fell behind the 220 Mbit/s that each
worker sends it. A bank that lags refuses payments: wallets retry at once after `unavailable`, and after 2 s after
`overloaded`, which occurred only in the first run. Workers' machines use at most 6 cores. The workload's full 60 s ran only on
[earlier builds](worker-scaling.md#steal-time-and-a-fourth-worker), the last of which had a p99 of 591 and **4,542 ms**.

**One machine per bank saturates at 41,000 payments/s.** This is one run of `scale-out-steps.toml --rate-scale 0.3`, with six
steps of 6 s and two generators.

| Offered, per s | 7,500 | 15,000 | 30,000 | 37,500 | 45,000 | 52,500 |
|---|--:|--:|--:|--:|--:|--:|
| Certified during the step, per s | 7,313 | 14,831 | 29,386 | 36,624 | 40,554 | 41,542 |
| p50, ms | 163 | 176 | 224 | 297 | 503 | 1,214 |
| p99, ms | 272 | 240 | 314 | 489 | 2,740 | 4,736 |

## Older runs

These are of `b663ebc`, with one 4-core machine per bank. Such a validator fetched a ledger of a million payments over 30 ms
round trips at 54,000 to 69,000 payments/s (three runs).

### Real against simulated proofs

`replay.toml --proof-source real|simulated --generator-count 13`: 103,668 payments at 8,000/s, in three consecutive runs
after a warm-up. Computing the real proofs took 8.6 minutes on 104 cores.

| Proof source | Worker CPU, us per payment | Validator CPU, us per payment | p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| Real, all distinct | 188 | 69 | 179 | 238 |
| Simulated | 191 | 68 | 189 | 245 |
| Simulated | 193 | 69 | 200 | **371** |

CPU time is the mean over the seven banks, from `/proc`. It includes HTTP, the links between banks and storage.

### One hour at 3,000 payments/s

`sustained.toml`. To fit the disks, 8.0 GB of each base state is on a second file system, behind symbolic links.

| Payments | Missed | p50, ms | p99, ms | p99.9, ms | Longest commit gap, ms | Disk per payment and bank |
|--:|--:|--:|--:|--:|--:|--:|
| 10,800,602 | 0 | 170 | 226 | 259 | 226 | 1.14 kB |

![Latency and goodput during one hour](one-hour.svg)

| Minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|--:|--:|--:|--:|--:|--:|
| Median of each second's p50, ms | 164 | 172 | 168 | 172 | 171 | 171 |
| Median of each second's p99, ms | 220 | 228 | 218 | 219 | 218 | 220 |
| Largest validator, MiB | 2,158 | 2,184 | 2,186 | 2,196 | 2,266 | 2,218 |
| Largest worker, MiB | 245 | 253 | 263 | 263 | 263 | 263 |

In 11 of the 3,600 seconds p99 exceeded 300 ms. The highest, 382 ms, was in the first second.

After the hour, `septet wallet sync` found ten requested payments spread over these 10.8 million in 0.12 to 0.64 s (ten
runs, median 0.15 s), and downloaded 328 kB.
