# A bank that paid a request recognized the payee's sync

Status: fixed. Mailboxes have replaced these reads, so what follows describes the wallet of 0.3.0. [Other requests](wallet-requests-link-operations.md) of the new wallet link operations

`tools/observer` paid one request in three windows, and picked out the payee's sync in 20 of 20 trials. The other windows of that connection then confirmed other payments of the payee.

**First fix.** The wallet finishes its lookups, closes their session, and reads each note in a session of its own, after an independent delay. Each reads a new context first, because the sync's note count in the request would
link them again. A found note costs three more connections, a context, and up to 4.5 s. `reads_each_note_in_a_session_of_its_own` shows it.

Banks could still group those sessions by time: the observer narrowed the sync to 41 candidates.

**Second fix.** If the lookups that found a note span at most 32 windows, the wallet reads it from all of them, with one set of shares. The lookups have shown that range anyway, so
the windows add nothing about where the notes are. That is a sync after up to 87 s at 3,000 payments/s, and 7 hours at 10/s. Each window costs three banks 0.5 ms from the cache, and the wallet 5 kB.
`reads_each_note_from_every_window_of_a_short_range` shows it. In a longer range the wallet reads each note's [cover](../fixed/banks-payments-shrink-cover.md).

## What stays open

Banks that pay a wallet often enough learn within 4.5 s when it syncs, if only from the number of reads. They can then ask whether a suspected payment's cover was read at that time.
These figures are calculated for 3,000 payments/s, and covers of three windows:

| Cover | Reads by others | Chance of one within 4.5 s |
|---|---|--:|
| Of the last day, if payees sync within a day | 0.36 per second | 80% |
| Of the last year, if restores read as many notes as syncs do | 0.001 per second | 0.4% |

So a daily sync barely supports a suspicion, and a restore or a late sync confirms that the wallet has one of a cover's 30,000 payments. It does not show which.

`tools/observer` has no reads of others, and is told which connections belong to one command. These are its four leaks at `90c1b31`, as set sizes and hits:

| Three marked notes in | All connections of the command | One connection |
|---|--:|--:|
| A sync after two minutes, of requests that banks paid | **211** (11 of 24) | No hit |
| A restore, of those | **259** (11 of 23) | **567** (4 of 23) |
| A restore, of the wallet's own payments | **882** (5 of 24) | No hit |

The four hits on one connection come from the second fix. The marked notes are about 54 s apart, and in those trials all lay in the newest directory, which the restore read whole for each note.
Such a read shows only that some note is in that range of 21 to 32 windows. Reading covers instead would pass that rule and show more: the 13 restores of the same run in which banks saw only covers
had no hit on one connection, but a set of 42 on all, against 346 for the five whose notes all lay in such a range. A limit above 32 windows would likewise pass the two-minute sync, and leave every later one as it is.

## Why no wallet can avoid it

A bank's answer depends only on the notes that it scans, and any bank that the wallet asks may be faulty. A scan of an old note therefore marks a time unless such scans are
common, whoever causes them. To give every note an even chance of a scan within the time over which a wallet spreads its reads, banks must scan half of the ledger in that time.
A year has 9.2 million windows, or 48 TB. The figures are calculated from `measure_reads`: 0.5 ms for a cached window, and 221 ms for any other.

| Option | Cost |
|---|---|
| Read the whole range after eight hours | 8,400 windows and 42 MB for each note. Each bank needs 5,400 cores, with all 43 GB cached. |
| Read the whole ledger in a restore | 570 core-hours at each of three banks, for each note |
| Larger covers, or decoys in every sync | The same scans in any division: 100,000 cores for each bank |
| Spread the reads over an hour instead of 4.5 s | 120 cores and 2.9 GB/s from each bank's archive. A restore finds each payment from the previous one, so 500 take ten days. |
| Ignore the banks' payments | A payee cannot tell who paid. |

Retrieval with less than linear work needs either a download of the whole table beforehand, or tables that are precomputed and many times its size.
That is now a [limit of the design](../../wallet-leaks.md#what-remains).
