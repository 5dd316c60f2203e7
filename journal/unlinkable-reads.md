# Unlinkable reads

This entry is about the wallet of the first circuit. [The current wallet](wallet-network.md) gets its payments from mailboxes, and makes these reads only when it searches at the banks.

**Problem.** [A check](privacy-check.md) found that the shares hide the row, but the tables' names link requests. Two banks could chain
syncs, and narrow 2.6% of payments to a median of two. Calculated figures assume 25 million accounts, 3,000 payments/s and three syncs a day.

## Each field

| Field | What it linked | Now |
|---|---|---|
| The context's window | A payment to the previous sync or payment | One table of recent paths for all wallets |
| The freeze version and the parameters' hash | A payment to the age of the wallet's state | Read on other connections |
| The context's least note count | A payment to its predecessor's change | 0 in a payment's session |
| Up to 10 bits of each tag | Syncs to each other, and a received payment to 8 candidates | Directories without a prefix |
| A range's first window | A sync to its predecessor, among 3.3 | The age as a power of two. A request issued after a payment takes the sync's range. |
| The number of tags | Syncs to each other | A power of two, or a multiple of 32 |
| The newest window, which could hold one payment | A prompt sync to that payment | Joined to the last full window |
| The time from a sync to a payment | The two, among about 2 | A random delay of 0.5 to 5 s on a busy ledger |

A payment's reads are now equal for all wallets. A sync's are not: it still shows a cohort, two rounded numbers, a freeze version and the windows that it reads.

| Option | Why not (calculated) |
|---|---|
| Coarser windows for the context | Two coarse windows in one sync still intersect. |
| One flat table of paths | Eight hours are 43 million groups of leaves. Waiting 170 ms at most for the change's subtree of 1,024 notes makes 16,384 rows reach nine hours. |
| No cohort: the account tag as one more key | The note's window has 33 deposits, and two such windows name the account. A cohort never changes, so nothing intersects. |
| No window: notes from the whole range | 43 GB per scan for eight hours |
| The same range and count for every sync | Every wallet would pay for the longest absence and the largest shop. |
| Request tags that start with the cohort's bits | Cheap lookups, but the ledger would show every payee's cohort to everyone. |
| A delay only after a sync that finds a deposit | Built first. A script's later syncs can be chained to that one by their short ages. |

## What it costs

From `measure_reads` at c5fa531, on an idle AMD EPYC without IFMA. Each figure is the least of 50 repetitions, with the range of three runs. The earlier figures are from
[Private reads](private-reads.md#measurements).

| Computation at one bank | Before | Now |
|---|--:|--:|
| One context | 47 µs | 483 to 520 µs |
| One path and one entry of a cached window | 0.3 ms | 0.48 to 0.59 ms |
| Hashing an uncached window | 193 ms | 221 to 223 ms |
| One tag among 2^16 keys, and 2^20 | | 53 µs, and 0.37 to 0.39 ms |
| One tag among 2^24 keys | 6.1 ms for any longer range too | 7.8 to 8.6 ms, or 2.9 to 3.1 each for 32 tags |
| Building that directory of 92 MB, once per run | | 0.65 to 1.0 s |

**Lookups are now linear in the range.** Eight hours round to about 16 directories, so one tag takes 130 ms at each of three banks and 130 kB.
One open request in every wallet costs a bank 48 cores instead of 2.3. Batching different wallets' shares would make that 17, and was not built. A restore transfers at least
27 MB at 1.1 billion notes, and 4.6 GB after a year. These figures are calculated. No ledger with a full directory was run.

Bodies of a payment and a sync that finds it, from `bounds_requests_and_bytes_on_a_large_ledger`, at a million notes and seconds after the previous sync:

| Bytes | Sent | Received |
|---|--:|--:|
| `pay`: context | 3,319 | 7,932 |
| `pay`: submission and change | 1,111 | 1,149 |
| `sync`: checkpoint and freeze list | 298 | 1,994 |
| `sync`: context | 3,319 | 7,932 |
| `sync`: the cohort's keys and the tags | 230 | 362 |
| `sync`: the note | 4,843 | 5,219 |

That is 37.7 kB, against 32 before and an aim of 25. The two contexts take 22.5 kB, because a share has 25,600 bits and three banks each return a whole path. Taking the
certificate and the frontier from one bank would save about 6 kB, and was not built.

A sync with 20 requests, ten of them paid, first took 229 kB, above its test's budget of 200. A binary hash tree that sends the XOR of two
siblings halves each row's path, and brought it within the budget.

## XOR retrieval or the home bank

[`experiments/home-bank-delivery`](../experiments/home-bank-delivery) serves the deposits of a sync after eight hours in both ways. Figures are sums over the banks, as means of 20 syncs
in each of three rounds, on an AMD EPYC with IFMA at a load average above 200. Three runs on an idle machine without IFMA reached a timeout of 90 s.

| For a sync that finds a deposit | Home bank | XOR from a cohort |
|---|--:|--:|
| Bytes | 1,008 to 1,188 | 16,946 to 17,110 |
| Time with cached tiles | 6 to 9 µs | 5.1 to 7.0 ms |
| Tiles | 4 to 5 | 1,593 to 1,620 |
| Time to hash them if none is cached | 1.1 to 2.4 ms | 527 to 650 ms |
| Accounts that could have sent the request | 1 | 24,400 |

The home bank is 15 times cheaper in bytes, and several hundred times in processor time. A sync without a deposit costs it almost nothing, and costs the cohort
as much. XOR retrieval stays: a named request would give the home bank the time of each sync, and with it the windows of the account's payments.
