# Profiles of the wallet's targets

This entry is about the wallet of the first circuit, which is deleted. [The wallet's driver](wallet-driver.md) describes its successor.

**Problem.** [Wallet sessions](wallet-sessions.md) missed most targets, and had no profile. [Performance](../docs/performance.md#a-whole-payment-at-a-till) has the current figures. Unless noted, those here
are single runs of the development profile on 32 cores with IFMA, at a load average of 100 to 250, so only their ratios mean much.

## The shop

Each step was measured for 30 s at 100 sales/s, with four proving threads and a raised priority.

| | From the certificate to the report, p50 and p99 |
|---|--:|
| Before | 7,054 and 12,234 ms |
| The monitor has its own threads | 1,776 and 5,470 ms, and 1,772 and 4,176 in a second run |
| It also downloads the new outputs when over 1 in 128 is a sale | 365 and 1,315 ms |

The monitor verified paths in the global thread pool, where its work waited for a whole round of proofs. After that, each sale still took about 5 ms in sequence:
2.8 ms in the monitor, mostly for a path that it never uses, and the rest at the banks. The earlier guess, the 10,000 reserved requests that it watches, did not show in the profile.

On a busy ledger a smaller shop still reads each sale privately. That case was not timed.

**Merging** stays behind: 5.9 notes/s on the quiet machine. Proofs and hashes are 78% of the server's profile, and each merge is one proof of about 2 core-seconds without IFMA.
100 merges/s would take 200 cores (calculated). Only a circuit with more inputs changes that.

## A whole payment

**Consecutive payments.** A payment in the second block of a 100 ms interval had no anchor until the idle ledger's next block, up to a second later. The leader now proposes that block
after 100 ms. The slowest of 50 fell from 1.3 s to 0.6 s, on different machines.

**The first handshake** took 80 ms in a trace, without any I/O. The profile showed the TLS library seeding its generator from processor jitter, at about 45 ms of CPU. That also lengthened the wait
for a silent bank, which grows with the first handshake's time. The wallet now seeds it while it derives its file's key. This was not timed alone.

In a trace with two banks paused, the spare connections opened 45 to 180 ms after the first ones, while the proving key was being read. The quiet machine then showed no cost at the median.
The earlier misses on one machine had two provers and seven banks on eight cores.

## Hedging

A read asked two more banks after a quarter of the first answer's time, and one more at fixed intervals. Queueing times vary by more than that, so overload raised the load. The delay now
includes all of that time above 250 ms, and doubles for each further bank. With a first answer after 1 s, a read has 3 requests after 2 s and 5 after 10 s, where it had 5 and 7 (calculated).

Two spare connections suffice instead of four, since three of any five banks are honest. They now open after 40 instead of 20 ms. A false alarm thus costs two connections.
**The effect on the mean of 4.6 connections is not measured**: every run with sessions failed, as described below.

## Reads at a bank

| Share of a worker's profile | 320 sessions/s | 500 sessions/s |
|---|--:|--:|
| Kernel | 31% | 29% |
| TLS | 17% | 12% |
| Allocation and copying | 11% | 14% |
| HTTP and the runtime | 17% | 16% |
| Proofs and the tree's hashes | 8% | 12% |
| Private reads | 4% | 7% |

On a young ledger, the cost is thus connections and not retrieval, and no function has over 8%. A payment and its payee open six, and resuming TLS would link them. At the earlier 1.5 cores for
1,000 payments/s, 8,000/s takes 12 cores before any settlement, so **16 cores do not carry `wallets.toml`** (calculated).

Both profiles are of runs that then failed for lack of descriptors, as did three on a quiet machine at 500 to 1,500/s, each with one generator. A generator sends on six threads, and a session
took 12 ms there: 34% kernel and 24% TLS. That limits it to 500/s, beyond which sessions accumulate. Earlier runs fit this: 333/s for each generator passed, and 667/s failed.

**Directories** dominate at full size, which no run has: the base state's notes have no tags. A bank gets 12,000 lookups/s of 8 ms, which is 95 cores. All wallets that wait for one directory now share a pass, which computes the 16 sums of each four rows once.

| One directory of 92 MB, range of three runs | 1 tag | 32 tags | 256 tags |
|---|--:|--:|--:|
| One pass | 22 to 27 ms, without a pass | 69 to 83 ms | 127 to 135 ms |
| With each block's cache lines loaded first | 21 to 25 ms | 33 to 50 ms | 64 to 105 ms |

That is 0.25 to 0.4 ms for a tag, or 3 to 5 cores. One XOR of 64 bytes in each cycle would be 0.12 ms. A CPU without IFMA uses 16-byte vectors, and was not timed.

**Windows** are the remaining risk. A sync reads a random one of the last 8,400. They take 57 GB, and a miss costs [0.3 s](wallet-halts.md). Pages had a quarter of the cache, so holding them took 230 GB. They
now get all beyond 20 GiB. Sending each window to one worker of a bank would divide that memory, and was not built. The benchmark also omits the cohort's deposits.

## Bytes

Nothing was built, because no combination reaches 25 kB from [37.7](unlinkable-reads.md#what-it-costs). Savings are calculated.

| Option | Saves | Cost |
|---|--:|---|
| The certificate and the frontier from one bank | 3.8 kB | A second round trip whenever another bank is one anchor behind that one |
| A sync's status in its context | 2.3 kB | The wallet could not check that the anchor covers all that had committed |
| Two notes in each row of a window | 0.6 to 1.9 kB | |
| Three siblings of each four | 2.5 kB | Whether a false answer is detected would depend on the row |

What remains is three paths from each of three banks, and their shares. Each open request also adds 130 kB after eight hours.

## Earlier figures

These are of the commit "Measure whole payments and the shop on a prepared network": the median and the second slowest, in ms. Separate machines were 30 ms apart, with 2 cores for a bank, 8 for a wallet, and 70 payments.
One machine had 8 cores and 100 payments. The shop reported sales after 5.0 and 10.2 s on the former, and 3.0 and 7.6 s on the latter.

| Banks 6 and 7 | Separate, direct | Separate, proxy | One machine, direct | One machine, proxy |
|---|--:|--:|--:|--:|
| Healthy | 694, 1,478 | 655, 1,428 | 568, 850 | 577, 833 |
| Paused | 873, 1,672 | 756, 1,541 | 933, 1,808 | 974, 1,993 |
| `false_answers` | 818, 1,375 | 746, 1,674 | 590, 1,090 | 587, 1,067 |
| `false_overload` | 857, 1,627 | 748, 1,498 | 567, 1,041 | 582, 1,043 |
| `dropped_payments` | | | 588, 893 | 593, 989 |
