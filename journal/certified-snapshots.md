# Certified snapshots

## Problem

A bank that lost its disk executed the whole ledger again: about two weeks for each year of history, during which it
counted as one of the two faults ([state-transfer-by-replay.md](state-transfer-by-replay.md)). That entry rejected
snapshots because they would contain every body. The mistake was to treat the store as one thing. To vote and sign, a bank
needs only the executor's state and the key index, which are 40 of the 1,088 bytes per payment.

## The whole design

| Part | Needed to vote | Gets there by | Verified by |
|---|---|---|---|
| Executor state | Yes | The snapshot's description | Five signatures |
| Key index | Yes | Pages from any peer's live index | The description's bucket digests |
| Blocks after the snapshot | Yes | Replay, as before | `history_root` |
| Log and arrays before the snapshot | No | Backfill by replay | `history_root` |
| Tag index before the snapshot | No | Sorting the backfilled notes | Derived |

The log and the arrays have the same bytes at the same offsets at every bank. An install therefore only leaves a hole in
each file. The backfill, the archive and repair all work on byte ranges of those files, below every query.

## Who certifies

**A digest in later checkpoints.** The first plan, and not built. A deterministic rule must name the block that carries the
digest, and that block waits if the hash is late. It is late after an upgrade, when the whole index must be read once, and
after any damaged page. The rule would also make the encoding of the state in memory a consensus rule, so that one
non-canonical field would halt the ledger. Passing the digest through consensus avoids the wait, but needs five signatures
as its input anyway.

**Five signatures over the checkpoint and the digest.** Chosen. Only the snapshot's height is deterministic. A slow bank
signs late or not at all, and a disagreement costs a snapshot, not the ledger. It needs no new rule version.

**Three equal answers from peers, and remote lookups until the index is copied.** Not built. A bank would vote within a
minute at any size, but would not check old nullifiers itself for the first hour.

## What commits to the keys

| Option | Cost | Verdict |
|---|---|---|
| Hashes of the run files | Banks compact at different times, on purpose | No common layout |
| A Merkle tree over sorted keys | Rehashes a bucket whenever it gains a key: the whole index for each snapshot | Too slow |
| A homomorphic set hash | A curve operation or 2 KiB of expansion per key, at both ends | Too slow for 190 billion |
| A hash chain for each 16-bit prefix, in ledger order | One SHA-256 block per new key; 2.7 MB of digests | Chosen |

The index stores each key's sequence number, so the chains can be computed from the index alone. One function extends the
digests from one snapshot to the next, computes the first ones of an upgraded ledger, and gives an outdated bank the
digests from which it downloads only the keys that it lacks. A sender retains nothing for a download, however long it takes:
it filters its live index by sequence number.

## The base state

A test network's preloaded state is now the snapshot at height 0, which genesis names instead of five signatures. Its keys
are runs of the one key index. Only its notes remain a separate kind of file, because no block can derive them.

What remains of the special case is that install before the store opens, the notes' files, and the index value 0 for keys without an
entry. Three ways to delete it were considered, and none was built:

| Option | Obstacle |
|---|---|
| The benchmark signs an ordinary snapshot with its test keys, and genesis names nothing | Its gap could never be filled, so the store would never archive, install again or pass an audit, and would have no tiles for real proofs |
| The state at height 0 has the ordinary encoding | That state contains the ledger id, which is a hash of the genesis that names the state |
| Base notes go into the ordinary tile streams | Appended files cannot be hard-linked: 6.3 GB more for seven banks. The first archive segment would have 900 MB, and no block authenticates it |

All three also keep the code: a released genesis names its base state, that field is part of the ledger id, and such stores must open.
A ledger without a base state runs none of it.

## Lookups at 190 billion keys

Tiering left up to nine runs without a filter for a key. Runs that leave the filtered levels are now merged with all
higher runs of their keys, which leaves one. The price is a rewrite of the index for every 4 billion new keys: 3.8 TB in
7.7 days at the end of the first year, or 6 MB/s.

An index with 47 times as many keys as its filtered levels hold, which is the ratio after a year, read 103,371 pages for
100,000 absent keys. It had 768,000 keys in 1,033 runs, 9 of them with filters, and was built by the production compaction.
The test counts reads on the model disk, so it shows no latency of a real disk. With all 21 filtered runs of the full size,
the false positives add 0.08 instead of 0.03.

## Repair of the indexes

The digests could verify a repair, but only of whole buckets and only up to a snapshot: 58 MB for one page after a year.
Instead a bank asks all peers for the page's keys within the run's values, and takes three equal answers. The page builder
is deterministic, so the entries give the same bytes again, and the page is rewritten in place without touching the manifest.

## Measurements

One run of `workloads/recovery.toml` with `--rate-scale 0.1` and no preloaded payments, on one 32-core EPYC without IFMA,
which cannot verify 8,000 proofs/s for seven banks. Proofs were simulated, and links had 30 ms round trips and no bandwidth
limit. The history was too short for a certified snapshot, so the bank installed the base state and executed 5,531 blocks.

| Measure | Result |
|---|--:|
| Install of 1.125 billion keys and 25 million notes | 41.7 s |
| Empty disk until ready | 45.6 s |
| Payment p99 with all banks, with the bank down, and in the phase of its recovery | 185, 155 and 193 ms |

The recovery raised p99 by a quarter over the phase before it, against a target of a tenth. All banks shared the cores and
the disk.

Two runs of `cargo bench -p septet-store --bench store -- --duration-s 3 --base-nullifier-count 100000000` on that machine:

| Step | Time per item | CPU per item |
|---|--:|--:|
| Hashing a snapshot, per new key, on one thread | 133 to 136 ns | 0.13 us |
| Install, per key, both sides in one process | 14 ns | 0.17 to 0.18 us |
| Executing transferred blocks, per payment, both sides in turn | 12.9 to 13.3 us | 37 to 39 us |

At that rate 190 billion keys take 44 minutes, and their 3.6 TB take 48 minutes at 10 Gbit/s. Base keys have equal values,
so these figures omit the sort by value that other keys need. The first snapshot of an upgraded year takes 7 hours.

## What went wrong

- **The first migration could not serve the release's base state.** Its digest covers run files, not keys, so `audit ledger`
  and an empty store refused it. The upgrade test found this. Those runs are now installed as chunks.
- **A restart discarded a partial install.** The simulation's log showed that the validator executed three blocks from its
  consensus log first, which changed the keys that the install extends. An install now resumes before any execution.
- **An installed bank could not recover its key share.** The custodian reads its dealings with Merkle paths, which cross the
  gap. The validator now gets exactly those entries from a peer. Forwarding every query would show a peer which payments
  an officer is looking at.
- **The description did not fit a message.** A full freeze list makes it 70 MB. It is now sent in pages.
- **Repairing one run read the damaged page of another.** Only runs with overlapping values are consulted now.

## What remains

- Catching up is faster than the ledger only through a snapshot. The blocks after it are executed as before, so a bank still
  cannot catch up at the ledger's capacity.
- The backfill executes blocks, even if the bank's archive is intact. A year's bodies take about two months.

[archive-under-load.md](archive-under-load.md) has the later install from a bank's own archive, and the measured catch-up.
