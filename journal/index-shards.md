# The nullifier index on several machines

## Problem

The key index is the one part of the ledger that can never be archived. At 20,000 payments/s it grows by 50 TB a year, and takes 80,000 lookups a second in execution
alone. One machine holds neither that disk nor its compaction for five years.

## Options

| Option | Why it lost or won |
|---|---|
| Workers ask the shards while they verify, and put the answers and a watermark in the batch | It hides the round trip. But it changes the batch format, the workers and the preparer, and the validator needs its own lookups anyway, for replay, queries and late answers. It can be added above the chosen design |
| Stream every block's keys to the shards, which keep an overlay and a log | Each shard needs its own recovery, and must undo blocks that an all-bank restart drops. The validator needs a second store for the keys of a shard that is down |
| Keep the runs on a network disk | It moves the disk, but not the filters, the page cache or compaction |
| **Keep the validator's index, upload its older runs, and drop them** | Two functions of the index change. Overlay, replay, rollback and the preparer stay. A shard has no log and no overlay, and the buffer for a shard that is down is the ordinary index |

The number of shards is fixed at 64. Each is an index of its own, so a move ends by deleting files, and never rewrites a run. With 256, each snapshot would sync 512 small runs.

## A height is not enough

The first design had a shard refuse any height that it lacks. That fails after an all-bank restart that loses certified blocks: a restored shard then has the
height, with other keys. So a request names a sum of the hashes of the entries. Unlike the snapshots' hash chains, a sum can be computed in key order while an upload streams, and a copy that is
ahead gets an earlier version by subtraction. The same check covers empty disks, old disks, swapped disks and disks of another ledger, and it replaced four special cases.

## What failed first

- Greedy rendezvous hashing with a bound on the load exceeded that bound with three machines, because the last shards had no choice left. It now assigns all shards first, and then moves copies off the full machines.
- Two copies with one damaged page each could not repair each other if both pages were within one response of 65,536 entries. A machine now ends its response before the damage.
- The shard map was first a file of its own. A copy of a running store could then have an older map than runs, and so answer "absent" for evicted keys. It is now the end of the manifest.
- An install first put the whole index on the validator's disk, which a sharded bank does not have. It now uploads eight shards at a time.

## Measurements

All are of the development profile on an AMD EPYC (Zen 5, with AVX-512 IFMA) that other builds kept at a load average near 200 on 32 cores. They show that it works, and not how fast.

`septet-bench run workloads/shard-failures.toml --rate-scale 0.03 --preload-scale 0.01 --duration-scale 0.5` ran seven banks with four shard machines each. All banks had one machine killed, then one paused, and then one erased.
All 7,267 payments committed, the longest commit gap was 778 ms, and the checker found no violation.

The history check ran for 150 s with two or three shard machines per bank, through five power losses and two losses of one machine at every bank. None of its 72 rules was violated.

## Failed runs on one machine

Both are single runs of `shard-failures.toml` with release builds and simulated proofs, on a 32-core AMD EPYC without IFMA. The virtual cores waited long for their host during both.
Each cell has the goodput per second, and then p50 and p99 in ms. The only violated rule was `unsettled_payment`, 63,136 and 18,859 times.

| Phase | 6,000/s, `08840828` | 2,400/s, `6cebbaa4` |
|---|--:|--:|
| No fault | 4,582; 3,281; infinite | 2,391; 120; 159 |
| A killed machine | 3,788; 8,766; infinite | 2,365; 277; 663 |
| A paused machine | 4,706; 6,045; infinite | 2,314; 914; 2,014 |
| A machine returns with an empty disk | 1,869; infinite; infinite | 1,297; 8,602; infinite |

The first run was overloaded before any fault. The second was not, and kept up with a killed and with a paused machine. It fell behind when all seven banks refilled an empty machine at once, on the same cores and disk.
Over the second run, a payment took 2.2 ms of CPU time in the validators and 2.1 ms in the shard machines.

## Why a refill stopped execution

A run at 600 payments/s showed the same collapse (`--rate-scale 0.1 --preload-scale 0.15 --duration-scale 0.6`, development profile, Intel Xeon with 32 cores, at a load average that rose from 43 to 106).
So the rate of payments is not the cause.

| Phase | Blocks prepared per second and bank | Mean preparation, ms | Mean `voting` stage, ms | p50 of a payment, ms |
|---|--:|--:|--:|--:|
| No fault | 63 | 10 | 89 | 244 |
| A killed machine | 46 | 13 | 112 | 329 |
| A paused machine | 46 | 17 | 255 | 510 |
| A refill | 17 | 51 | 769 | 3,371 |

Blocks are prepared one after another, and each waited for its own lookup. From the second column and the third, the preparer was busy for 63% of the time without a fault, and for 88% in the refill.
A lookup that takes longer than the interval between blocks thus builds a queue, however small the blocks are. Reading the code gave five reasons why lookups were slow just then:

| Cause | Change |
|---|---|
| One round trip for each block, in series | The keys of all pending blocks are prefetched at once |
| An empty machine reports its status, so it was not suspected. Lookups asked it first, and took two round trips | A copy that has refused is asked last until it is refilled |
| A timeout made every busy machine as suspect as a paused one until the next pass, which a refill delays. The second and third timeouts sent the keys to machines that hold no copy | A response clears the suspicion. Other machines are asked only after both holders have failed |
| Eight uploads ran at once at the normal priority, and a large lookup queued behind their 1.5 MiB parts | One missing copy for each machine at a time, at niceness 10 and at the links' catch-up priority. Compaction on a shard machine has that niceness too |
| A lookup of 64 keys woke a whole thread pool, although filters answer it in microseconds | The threshold counts expected page reads |

The same run with all five changes, at a load average of 230 to 355, had a p50 of 364, 302, 311 and 314 ms in the four phases. The refill's p99 fell from 5,352 to 680 ms, its goodput rose from 382 to 595 payments/s,
and the longest commit gap fell from 850 to 333 ms. The price is a slower refill: the machines had written 430 MB when the run ended, against 1,000 MB. These are single runs, and no change was measured by itself. A comparison at a load average of 600 failed with both builds before the first fault.

No wait of 2 s is on a lookup's path, so the commit gap of 2.1 s was probably that queue. The run at 2,400 payments/s [then passed](final-measurements.md#faults-deposits-and-cryptography), with a p99 of 185 ms during the refill.

## Not done

- A lookup adds one round trip to each block, and one to each worker's check. A block with an operation other than a payment takes a second one, which is not prefetched.
- Uploads and moves pass through the validator, eight shards at a time. A copy straight between machines would free its link.
- A validator that has lost its disk downloads all keys from the other banks, even if its shards survive. It could verify those against the snapshot's digests instead.
