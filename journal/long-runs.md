# Two runs that were not repeated

Both are of `b663ebc`, with [one 4-core machine per bank](../docs/performance.md#one-4-core-machine-per-bank). Admission,
the view timeout and the wallet's sync have changed since, and repeating them takes about 50 core-hours.

## Real against simulated proofs

`replay.toml --proof-source real|simulated --generator-count 13`: 103,668 payments at 8,000/s, in three consecutive runs
after a warm-up. Computing the real proofs took 8.6 minutes on 104 cores.

| Proof source | Worker CPU, us per payment | Validator CPU, us per payment | p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| Real, all distinct | 188 | 69 | 179 | 238 |
| Simulated | 191 | 68 | 189 | 245 |
| Simulated | 193 | 69 | 200 | **371** |

CPU time is the mean over the seven banks, from `/proc`. It includes HTTP, the links between banks and storage.

## One hour at 3,000 payments/s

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
