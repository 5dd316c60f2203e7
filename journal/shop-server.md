# A long-running wallet for shops

## Problem

One wallet issued 19 requests/s, 7/s beside a sync loop, and none while it merged notes. Every command opened the file,
took its lock and rewrote it. A wallet may also issue only 64 requests beyond those that the ledger records, and a shop
with 100 sales/s has hundreds open.

## Options

| Option | Result |
|---|---|
| One wallet behind a queue | Not built. Every call would wait for proofs, and for a submission's timeout. |
| Prove outside the wallet's borrow, and log changes instead of rewriting the file | Not built. Submissions and syncs would still hold the wallet, and a sync's cost grows with the history. |
| Take the wallet off the path of a sale | Chosen. The wallet file's format is unchanged. |

The wallet reserves requests in bulk, and one payment to itself records their count for a restore. The API issues them from
memory and stores them in SQLite, where concurrent calls share a disk sync. A second copy of the wallet, without notes or a
file, watches only open requests. It doubles the reads. The real wallet finds the same payments later, so the copy needs no recovery.

The pool is discarded at each start. Storing it would let an old backup of the database issue a tag twice.

## Measurements

`measure_sales` in the wallet tests: 100 sales/s for 60 s, open loop, each with its own long poll, and paid after 5 s.
Customers' proofs are simulated and the shop's are real. Seven banks, the load and the shop shared 32 virtual cores, which
waited 430 to 970 s in total for their host in each run. Release build of 3fc9f5a, **before the wallet's private reads**.
Every run reported all 6,000 sales, each once.

| Run | Issuing, p50 / p99 | Certificate to report, p50 / p99 | Merges |
|---|--:|--:|--:|
| 1 | 26 / 134 ms | 229 / 3,372 ms | 96 |
| 2 | 13 / 76 ms | 129 / 372 ms | 160 |
| 3 | 9 / 59 ms | 111 / 403 ms | 192 |

With private reads, a sync waits for the next anchor, which adds up to a second. That code ran once, for 30 s, in the
development profile at a load average above 100: all 3,000 sales were reported, after 2.0 s at p50 and 5.6 s at p99, with 32 merges.

## Open

- Merging reached only 1.5 to 3 notes/s under this load, and was not profiled. The backlog therefore grows at nearly the rate of sales.
- The wallet's own sync and saves grow with its history and backlog. They delay refunds and refills of the pool. No run
  was long enough to find the size at which the pool runs empty.

## Wrong guesses

- The backlog first came from the wallet alone, and lagged by a whole cycle: 2,858 of about 5,900.
- Adding the monitor's payments since the last sync counted some twice: 3,205 after 3,000 sales.
