# Reading the archive beside payments

## Problem

A reveal of 50,000 archived payments tripled payment p99 ([recovery-without-history.md](recovery-without-history.md)). That run had no
control, so the reveal's cryptography could have been the cause. `archive-reveal.toml` runs the same reveal on local and then on archived
payments. This is one run of the release build of `44ee3c9`, on a quiet 32-core machine with tmpfs, at 2,000 payments/s:

| Phase | Payment p99, ms | Most runnable threads | CPU time in the kernel |
|---|--:|--:|--:|
| No reveal | 99.5 | 60 | About 10% |
| Reveal of local payments | 101 | | |
| Reveal of archived payments | 307 | 323 | Up to 42% |

The machine was never less than 16% idle, so the cause was scheduling and not a lack of cores. Each query started up to 256 threads, to have that many
requests in flight. That suits 20 ms per request. A directory answers at once, so all of them were runnable, at the priority of consensus, in
several validators at a time. While the recipients fetched entries, they started new threads three times for every 1,024, and interrupts rose from 75,000 to 260,000 a second.

A profile on a loaded machine put 56% of the reading and I/O threads' time in the kernel. Wake-ups and context switches took five times as long as SHA-256.
Each read also searched the catalog with about ten `pread` calls.

## Options

| Option | Assessment |
|---|---|
| The same threads at niceness 10 | 256 of them still weigh as much as 27 normal ones. Not built |
| Fewer threads | With 16, resolving 50,000 references takes two minutes at 20 ms per request. Not built |
| Asynchronous queries | Every reader of the store would need a second form. Not built |
| Rounds of requests, each with a barrier | Every round waits for its slowest request. Not built |
| **Suspend an item, and run it again after its response** | Chosen |

A read that needs a request now fails, and leaves that request in a thread-local slot. `map_reads` starts it and continues with the next item. After the response the item
runs again from its start, and finds its bytes. Queries keep their blocking code, and use one thread at niceness 10 for 256 requests. A directory is read by at most 64 threads
of that priority, and the catalog's boundaries are cached. These changes were not measured apart.

| One run each, at load averages of 140 to 380 | Before | After |
|---|--:|--:|
| Most threads of the whole network that were sampled in one second | 723 | 229 |

Latency at those load averages says nothing. [Earlier figures](earlier-figures.md#storage-and-recovery) has the figures of a quiet machine.

The low priority has a price. In the second run, proposing and approving the order took about 40 s. Single queries were not timed. As a precaution against their
timeout of 30 s, a query for targets now has 4,096 instead of 16,384.

With 3 million payments and 20 ms per request, one run of the archive's benchmark resolved 50,000 sorted references in 9.4 s, and then fetched their entries and paths in 1.7 s.

## A wallet's window

A window is 80 queries for tiles and 80 for notes, of which a worker sends 16 at a time. A query for notes makes three dependent requests. So a window takes at least 20 round
trips to the archive, and little CPU: with a directory and no delay, the store's part took 31 ms. The [0.3 s](wallet-halts.md) of a loaded machine were mostly outside the store.

A range read of an array now requests the 256 KiB around it, which the next queries find in the cache. The rows are alternating runs of
`cargo bench -p septet-archive -- --payment-count 500000` in the development profile, on a loaded machine, at 20 ms per request:

| Per window | Requests | Time, ms |
|---|--:|--:|
| Only the pages of each read | 247 | 478, 448, 458 |
| With extents | 90 | 269, 249, 246 |

The bodies still take one request for each query. A bank runs 16 such queries at a time, so it serves only a few uncached windows per second from a remote archive.
One query for a whole window would need about four requests.
