# Snapshots and the archive under load

## Problem

Snapshots and the archive had been tested apart, and on one machine. These three runs combined them on separate machines.
No run had a clean history check. [recovery-without-history.md](recovery-without-history.md) has the fixes and the later runs.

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
- **`wallet_failure`.** A real wallet had no result after 120 s, in both runs with over 10 million payments. [Its final sync](wallet-halts.md)
  read the whole archive.
- **Missed deadlines.** All 24,638 arrived while two banks were recovering, on machines with about a tenth of their CPU to spare.
  Serving a peer has the same priority as payments. There is no profile.

The paused archive was reported as failing and then as working, and both objects were repaired. The runs were not checked against a fault log.

## Set-up and figures

Each figure is of one run at full size, with simulated proofs. Each bank had one shared AMD EPYC virtual machine without AVX-512 and its
own SeaweedFS server, with 30 ms of added delay per round trip between banks, and about 20 ms to the archive. The build was `57a9cc9` with the changes of `d7a7972`; rows
marked * also had the storage changes up to `b74abe8`.

With 4 cores per bank, `retention_seconds = 300` and `septet-bench run workloads/retention.toml --network net`:

| One hour at 3,000 payments/s | Result |
|---|---|
| Certified payments | 10,800,414 of 10,800,414 |
| Growth of a bank's data from minute 10 on | 46 to 56 bytes per payment |
| Median of each second's p99, before archiving and in the 11 later periods of five minutes | 696 ms, and 656 to 804 ms |

With 8 cores per bank, `retention_seconds = 60` and the traffic of `workloads/recovery.toml`, whose 8,000 payments/s take about 87% of those cores:

| Case | Result |
|---|---|
| Empty disk until state transfer ends, with 1 million payments of history | 75 s |
| Two banks without disks and archives until validator and worker are ready, with 8 million * | 79 and 86 s |
| One empty disk with 10 and 12 million, while another bank fills its gap * | 104 and 108 s |
| Empty disk and archive until the gap of 8 million payments is filled * | 615 s |
| State transfer after 20 s down, by blocks alone * | 5.4 s: about 40,000 payments/s |
| State transfer after 120 s down, with a snapshot * | 4.5 s: about 230,000 payments/s |
| Median of each second's p99, without faults and while two banks fill their gaps * | 0.5 to 0.7 s, and 0.6 to 2.9 s |
| Reveal of 50,000 mostly archived payments at 100 payments/s, from the fifth approval * | 15 s |
| The same, begun at 8,000 payments/s * | 29 s |

Proposing and approving each reveal took over a minute more, and saturated the archive's 3-core server.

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
