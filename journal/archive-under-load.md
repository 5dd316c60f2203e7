# Snapshots and the archive under load

## Problem

Snapshots and the archive had been tested apart, and on one machine. These three runs combined them on separate machines.
[docs/storage.md](../docs/storage.md#measurements-on-separate-machines) has the set-up and the figures. No run had a clean history check.

## The runs

| Run | Faults | Certified | Violations |
|---|---|---|---|
| 330 s at 8,000/s | One empty disk | All 2,654,489 | `unfinished_order` |
| 1,280 s at 8,000/s | A rolling restart; two banks down; two banks without disks and archives; one of them wiped twice more | 10,221,142 of 10,245,780 | `unfinished_order`, `incomplete_ledger`, `wallet_failure` |
| One hour at 3,000/s | A full disk; an archive paused for 180 s; a deleted and an altered object; a rolling restart | All 10,800,414 | `wallet_failure` |

- **`unfinished_order`.** The reveals completed, but a wiped bank's console serves nothing until the gap is filled. Its recovery thus still
  grows with history. Not fixed.
- **`incomplete_ledger`.** Bank 7 served 11.6 of 12.9 million rows. Its S3 server, which had received the history several times, refused
  uploads, and the backfill waits for the archive. The other six banks served every row.
- **`wallet_failure`.** A real wallet had no result after 120 s, in both runs with over 10 million payments. The cause was not traced.
  A wallet's reads of archived history are a suspect.
- **Missed deadlines.** All 24,638 arrived while two banks were recovering, on machines with about a tenth of their CPU to spare.
  Serving a peer has the same priority as payments. There is no profile.

The paused archive was reported as failing and then as working, and both objects were repaired. The runs were not checked against a fault log.

## Changes

| Change | Before | After |
|---|---|---|
| Cache the entry records and bodies that a proposal read: a reveal at 100 payments/s, from the fifth approval | 25.9 s on 2.7 million payments | 15.0 s on 12.9 million |
| Read only the block records that a chunk needs, and prefetch the backfill's chunks; not measured apart | Under 3,000 payments/s | About 16,000 |
| Read adjacent bodies in one request | One request per 16 KiB | One per page of entries |
| Ignore a failed write of the log | A full disk ended `bank run` | A validator whose log is `/dev/full` keeps running |

A fast backfill could outrun the archive and fill the disk, so it now waits. The archive in turn waited for the backfill's tag index, which would
have been a deadlock. The backfill now reads those notes from the archive.

The last wiped bank installed the snapshot in its own archive in 1.8 s, and the later keys from its peers in 1.7 s. The base state's keys, which are
not archived, took 95 s.

## A wrong diagnosis

[main-job.md](main-job.md) says that a wiped bank downloads the full-size keys twice. It does not: here such banks recovered on disks with
24 GB of space. `prepare` hard-links the base state into its cache and all seven bank directories, so a wipe frees nothing unless those are
deleted. That probably filled the earlier disk.

## Not measured

Lookups in an index larger than memory. The store benchmark prints page reads per lookup with `--uncached-base`, but that was not run.
