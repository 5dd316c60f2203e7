# A bank that works before it has its history

## Problem

After a lost disk the validator was ready in 75 to 108 s, but the console only after 615 s, when the backfill had written 8 million
payments ([archive-under-load.md](archive-under-load.md)). A year's backfill takes about two months. Restoring a console backup did not
help, because the actions since any backup are in the gap too.

The console needs three things from history: the complete list of its bank's actions, single entries with their paths, and the
ciphertexts of an order's targets. The list had a second cost that no run had shown: it read the 36-byte record of every payment, which is
3.4 TB from the archive for a year, even at a bank with an intact store.

## Options

| Option | Assessment |
|---|---|
| Serve pages at once, and reconcile later | A restored database would accept revoked tokens and repeated deposits for months |
| Backfill the newest blocks first | Execution runs forward only, and orders and registrations have any age |
| Copy every entry that is no payment into the gap first | Leaks nothing, but grows with the registrations of all banks, and needs sparse ranges in five streams. It does not help a reveal |
| Read the gap's bytes from peers, below all queries | Three copies of each read, and peers would see wallets' reads and drafts |
| **Ask a peer for the entries of one query** | Chosen. The local key index and state name the entries, and one peer's paths prove them |

No path proves that a list is complete, so the list of actions needs three equal answers. That needed pages that do not depend on what a
bank has archived or certified: a page now ends at the caller's `end_sequence`, after 1,024 entries that are no payments, or after 2^22
entries. The archiver keeps the sequence numbers of those entries, so a page reads no archived payment. If that array is damaged, the
query scans as before.

A peer learns which entries are asked for. That is harmless for orders, dealings and the targets of an order that all consoles have. It is not
for a draft or a customer's page. A draft therefore uses a request that never leaves the bank, and fails while its targets are in the gap.
The customer's page read the registration only because one query returned both the status and the ciphertext. They are now two queries,
and the status comes from the index.

| Two banks wiped with 560,000 payments of history, on a machine with a load average of 200 to 300 | After the restart |
|---|--:|
| Validators ready | 14.4 and 14.6 s |
| Consoles, workers and custodians ready | 15.7 and 16.2 s |
| Backfill complete, for which the console used to wait | 63 s |

Both banks approved and received a reveal of 5,000 payments that began a second after the restart. The history check found no violation.

## The wallet that had no result

It was no fault of the archive. The wallet's lookup could repeat for ever, and a final sync read whole pages of the ledger for each
window with a received payment. The store made that slow: a page of 256 notes took 768 reads and decoded each payment twice. It now takes
three reads. The gain of that change alone was not measured.

## Priority

Installs, their serving, the backfill and the archiver now run at niceness 10. Only a privileged thread can raise its priority again, so
each step gets a new thread, and the backfill has its own rayon pool, because new blocks waited behind its tasks in the global one.
Hashing a snapshot keeps the normal priority: it is short, and holds the overlay's lock for much of its time.

The cost showed on saturated one-core machines, below. Two gaps of about 500,000 payments took five and six minutes to fill, and the slowest machine's
archive fell 135 MB behind until the load ended. A bank without spare CPU thus grows on disk, and `SeptetArchiveSlow` reports it.

## Power loss

Seven virtual machines with one core each took 500 payments/s for 22 minutes, with a directory as the archive, `retention_seconds = 10` and
`segment_size = 131072`. A bank then uploads and deletes three segments a second, and writes a local snapshot every two seconds. A power loss
dropped all unsynced writes. It did not tear blocks or undo renames that a later sync covered; the model disk of the store's tests does both.

| Fault | Count |
|---|--:|
| Power losses, three times of all banks at once | 78 |
| Of those, known from leftover files to have hit a local snapshot's manifest | 5 |
| An upload | 1 |
| The record between an upload and its deletion | 6 |
| An install | 3 |
| A backfill | 3 |
| A full disk for 30 s | 1 |
| Lost disks, at once: one with its archive, and one that installed from its own | 2 |

A deletion is never synced, so any power loss can undo the last ones. The history check found no violation, `septet audit ledger` passed at all seven
banks, their first 4,000 objects were equal, and none needed a repair. Processes exited only on the full disk. Of 660,520 payments, 4,633 missed
their 10 s deadline: around the three outages, and during a reveal on the saturated cores.

## The hour, and latency

[Earlier figures](earlier-figures.md#storage-and-recovery) has both runs. The hour was the first long run with archiving whose history check was clean. The
earlier violations came from the console that waited for its gap, from the wallet's loop, and from an S3 server that refused uploads.

- A store held 83 to 99 MB after three minutes and 190 to 205 MB after sixty. Without archiving it would have held 1.96 GB. The slope is a linear fit of
  one sample per minute, since a sample varies by one or two segments.
- Its latency says nothing, because the machine's load average was mostly between 100 and 300. The recovery with less history took longer for the same reason, and because
  it executed 20,000 blocks after its snapshot instead of 8,600.
- On the quiet machine, p99 in the phase of the recovery was 6% above the first phase and 10% above the phase before it. The install took only 16 of that phase's 90 s, so its own
  seconds may be worse. The earlier figure, a quarter, is of another workload and machine, so the gain of the low priority is not measured by itself.
- A large reveal of archived payments tripled p99 in its phase. Every console resolves the targets at the normal priority. That is a guess at the cause, without a profile.

## Not shown

[storage-check.md](storage-check.md) and [archive-reads.md](archive-reads.md) continue from here.

- Ready times for 1 and 10 million payments in equal conditions. The part of an install that depends on history took 0.5 and 1.5 s in the store's benchmark, against
  75 s or more for the full-size keys. But the only banks that recovered with 10 million took 104 and 108 s, beside another bank's backfill.
- The index of the lookup benchmark was evicted from the page cache, not larger than the machine's memory.
- The hour at the sustained rate and full size, with a clean check.
