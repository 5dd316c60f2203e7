# State transfer by verified replay

Replay now covers only the blocks after a [certified snapshot](certified-snapshots.md), and the backfill before it.

## Problem

A bank with an empty or outdated disk must get the ledger from peers that may lie. The starting design committed to a
nullifier log and a root of the remaining state in each checkpoint, downloaded both in chunks and bulk-loaded them, because
it expected replay to take hours per billion nullifiers.

## Options

**Snapshot transfer.** Not built. Banks keep escrow ciphertexts and encrypted notes for ever, so a snapshot contains every
payment body: 819 of the 1,081 bytes that a payment takes on disk. It would save execution time, but almost no download.
It also needs a commitment and a chunk format for each kind of state, peers that retain one snapshot for the whole
download, and a second mechanism for a bank that is only minutes behind.

**Replay along the checkpoint hash chain.** Not built. A chunk can be verified only if it ends at a certified checkpoint,
and a bank that has itself caught up holds no certificates for the heights that it skipped. Chunks would be unbounded.

**Replay under a history root.** Chosen. Each checkpoint has the root of a Merkle log of chained block hashes, so the
newest certificate and one path authenticate any run of blocks. Only operations that changed state are recorded, so spam
is neither stored nor transferred. Restart, transfer and audit share one code path, and a transfer's only state is the
store's height.

## Cost

`cargo bench -p septet-store --bench store` runs sender and receiver in turn in one process, with encoding and syncs but no
network, on four threads. Three runs each:

| Machine | Payments/s | CPU per payment, both sides |
|---|---|---|
| AVX-512 IFMA, load average 79 to 195 | 68,000 to 84,000 | 15 to 16 us |
| No IFMA, idle | 63,000 to 66,000 | 35 to 36 us |

Ten minutes of downtime at 3,000 payments/s is thus under 30 s of work. But the starting design's estimate stands: 550
million real payments, a billion nullifiers, would take about two hours, of which the 450 GB download at 1 Gbit/s would
take one. A year's ledger would take about two weeks, so operators need file system snapshots. The full-size benchmark does
not show this cost, because its base state has no bodies and is copied as files.

## Downloads, not execution, bounded catch-up

A validator on a 4-core machine lost its ledger of 0.94 to 0.99 million payments, and fetched it from five peers over 30 ms
round trips, beside 200 payments/s. The versions alternated.

| Version | Time, s | Payments/s |
|---|---|--:|
| One download ahead | 34.1, 35.3, 34.3 | 28,000 |
| No nullifier lookups; one download ahead, overlapping the last by an eighth | 36.3, 36.9, 40.7 | 26,000 |
| The same with five downloads ahead | 13.2, 12.9, 15.9 | 62,000 to 75,000 |

Cheaper execution gained nothing by itself, because each chunk took about 180 ms to arrive. A chunk's length in blocks is
not known in advance, so the receiver guesses the next first heights from the last length, and drops the blocks that it
already has. That is safe, because a chunk is authenticated from the receiver's own last block hash. It downloads about a
seventh more bytes. Without a network, the store's changes took a payment from 9.2 to 10.6 us to 7.9 to 8.6 us.

## A test that could not fail

The power-loss test fails every write boundary in turn, discards or tears the unsynced data, and compares every table after
recovery. To check the test, we removed each of seven syncs. It noticed five. The two that it missed belong to a restart
after a killed process, because the simulated kill made all writes durable. The simulated disk now keeps them unsynced, and
the test cuts the power after such a restart too. Listing the syncs also exposed a real fault: a restart removed old runs
before it had synced the name of the manifest that replaced them.
