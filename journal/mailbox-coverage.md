# Covered positions instead of flags

**Problem.** Nine flags decided whether a balance was complete, and each forgotten assignment gave a confident wrong answer. A gap had no extent, so its only remedy was a scan of the whole ledger. Former hosts and receipts ended by timers.

**Rule.** `mail/coverage.rs` keeps for each host its cursor, the ledger's number of notes before its last complete read, and the ranges that it has lost. Every message is at two hosts, so a gap is where one host's loss meets another's loss or
failure. The provisional gap, the awaited host and the start of the scan without hosts all follow from that. A snapshot carries the same record, and a merge keeps only what both copies lack.

| Option | Why not |
|---|---|
| Ranges of block time, which survive a restart | A scan needs positions, and finding them takes about thirty private reads. After a restart the positions instead move back by two for each uncertain entry |
| The record in the core | The core would need hosts, cursors and directories. The network's records are saved in the same write, so the core only reports `FoundGap` and `FoundOpening` |
| Tracking the pair of hosts of each directory | A directory does not name its predecessors. Counting any two hosts is wrong only toward a warning, and only after two faults |
| One start for all notices | A shop always has an open notice, so it would never advance |

**What the model found.** `mail/tests.rs` runs 4,000 seeds of payments, changes of the directory, wiped and failing hosts, expiry, absences, copies and restores against that record. It does not run the driver or real hosts. The first version failed in these ways:

- A wiped host got version 1 again from a restored copy, so an older copy ignored that snapshot. The first version now follows from the hour. The time in milliseconds would let the later of two concurrent copies overwrite the other.
- One merge removed a finished host and the next added it again, and the page's version was kept without its cursor.
- A restore that had found no snapshot passed its gap on as final, and its reads as proof. It cannot know which hosts had lost data, so such a snapshot now proves less, in both directions of a merge.
- An old copy counted the removal of a host as a loss, although another copy had drained it.
- A mailbox that is empty after a loss cannot show a second loss, so it counts as losing until it has a snapshot.
- A snapshot dropped the version that another copy had claimed for a failing host.

It fails within 200 seeds for each of five restored faults: a former host is dropped unread, a restore reads only the current hosts, a missed directory is ignored, a new host gets no snapshot, and any snapshot excuses missing messages.

**Cost.** A snapshot grows by about 130 bytes for each host. An ordinary payment or sync has no further request.
