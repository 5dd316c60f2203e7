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
We have not established whether the refill delays lookups in itself, or only exhausts the shared machine. Over the second run, a payment took 2.2 ms of CPU time in the validators and 2.1 ms in the shard machines.

## Not done

- A lookup adds one round trip to each block's preparation, and one to each worker's check. Neither overlaps with other work yet.
- Uploads and moves pass through the validator, eight shards at a time. A copy straight between machines would free its link.
- A validator that has lost its disk downloads all keys from the other banks, even if its shards survive. It could verify those against the snapshot's digests instead.
