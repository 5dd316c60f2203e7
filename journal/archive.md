# The archive

## Problem

A validator kept 1,088 bytes of every payment on one disk, or 103 TB a year, and one bad checksum meant deleting the store.
Only 52 of those bytes, the two indexes, are read often. [docs/archive.md](../docs/archive.md) describes the result.

## What an object holds

**Columns of 2^20 entries**, with leaf tiles and the lowest Merkle levels recomputed on each read, would take about 707 bytes
per payment. Not built: every query would need a second implementation, and blocks a second encoding.

**The streams' own bytes**, chosen. All banks have equal bytes at equal offsets, so the archive sits below every query, in
`SegmentedFile::read_bytes`, and a repair is a copy of a byte range. It costs 1,036 bytes per payment, 47% more than columns.
Local deletion punches holes, so the release's 64 GiB files need no migration.

A segment ends at a block, not at a fixed offset of each stream. It is then read once, and the bytes that were verified are
the bytes that are hashed and uploaded. With fixed offsets a slow stream would be read again days after its verification.

## Authentication

The store's CRCs detect accidents, but a storage service can recompute them. Verifying each read against the roots would need
a Merkle path for every record, and notes and tiles have none. So a segment is checked against the roots once, and a local
SHA-256 of each 16 KiB page carries that result to every later read, for 2.4 bytes per payment. The hashes also let one
surviving copy repair an object, where three equal answers would need three.

The check hashes operations and blocks, and does not execute them. Notes, tiles and the other fields of a checkpoint thus have
only their CRCs and their frame's hash checked before the upload.

## When to upload

Uploading each segment at once would keep two copies for seven days, which with the default directory are on one disk. It
would also read an object back a week before the deletion that depends on it. Upload, read-back and deletion are therefore one
step at the end of the retention period. Until then the other six banks are the backup. A probe object each minute shows a
wrong setting on the first day.

## Reads

A reveal reads an entry's record, its body and its path. A path has a node at each level, so in a year's ledger it would take
about 30 requests. With the nodes from level 6 up on the local disk, the rest is one page, or sometimes two.

**A rayon pool of 256 threads** came first, and only its threads could wait for the storage. A pool's idle threads search all
256 queues before they sleep, which is the wrong cost beside consensus. I blamed it for store tests that took over a minute,
but they were as slow without the archive's tests, on a loaded machine, so its cost was never measured. Each query now starts
its own threads, one for every eight items, and a thread-local flag grants the access.

The worker sends many wallets' lookups in one call, and has 16 calls. One archived lookup would have held up the rest, so these
calls never read the archive, and the worker repeats such a query by itself.

Two assumptions were wrong. `object_store` does not sync local files unless `with_fsync` is set. And `run_blocking` runs inside
a runtime's context, where `Runtime::block_on` panics; only the test on a network showed that.

## Measurements

`crates/septet-archive/benches/archive.rs`, with 3 million payments, a directory behind a delay of 20 ms per request, and a
cache of 32 MiB. It was built in the development profile, and ran on a machine that other builds shared.

| Three runs | Result |
|---|---|
| Local disk per payment, before and after archiving | 1,086 and 56 bytes |
| Payments archived per second | 57,000, 58,000 and 77,000 |
| Resolving 50,000 random references, as a proposal does | 9.2, 10.9 and 8.4 s, in 95,000 requests |
| Fetching their entries and paths, as the collection does | 16.5, 18.2 and 14.0 s, in 143,000 requests |

A larger ledger has fewer cache hits: about 2.1 requests to resolve a reference, and 3.4 to fetch an entry, by calculation.

## Whole copies or erasure coding

On paper, for one year at 3,000 payments/s. With Reed-Solomon 3 of 7, each bank stores a third of every segment.

| | Whole copies | 3 of 7 |
|---|---|---|
| Each bank's archive | 96 TB | 32 TB |
| All banks | 672 TB | 224 TB |
| Lost archives that are survived, beside two Byzantine banks | 4 | 2 |
| Before a local deletion | The bank's own read-back | All seven record their fragments on the ledger |
| One bank's archive is down | That bank keeps its history | No bank can delete, or all accept less margin |
| Reading one page | One request | One request to the bank that has it, or three to others |
| Who learns which payments a bank reads | Its own storage service | Other banks, before an order is approved |
| Rebuilding one bank's archive | 96 TB from any banks | 96 TB from three banks, to store 32 |
| A bank can produce its records alone | Yes | No |

At an assumed 12 dollars per TB and month, erasure coding saves a bank about 9,000 dollars a year for each year of history. It
halves the tolerated losses, makes each bank's records depend on two others, and leaks the targets of a draft order. Whole
copies stay. A code of 5 of 7 is no option: two Byzantine banks and one lost archive would destroy bodies.

## Not done

A bank that lost its store downloads old history from its peers even if its own archive is intact. Using that archive needs
the executor's state at a segment's end, and one full read to rebuild the page hashes.
