# The mailbox host

Wallets found their money by reading banks privately. That cost a bank up to nine times as much as settlement, and a sync took 12 s on a busy ledger. Payments are now to be delivered
through [mailboxes](../docs/protocol/mailboxes.md). This page records the choices within that design.

All times are from an AMD EPYC (Zen 5, AVX-512 IFMA) with a virtual disk. Its 32 cores were shared with builds, at a load average of 100 to 340, so rates and latencies are pessimistic and vary by half.
The CPU time per request and the written bytes are the more reliable figures.

## The embedded engine

`experiments/mailbox-engines` stores 400,000 messages, half of them receipts, in synced batches of 256. Shops get 60% of them, with a Zipf distribution over 100,000 shops, and read and delete theirs. The rest go to random ones of
25 million mailboxes. Each write looks up and stores its id. Every engine has 64 MiB of cache. These are three alternating runs:

| Engine | Messages/s | CPU per message | Written bytes per message | p99 of a batch | Size at the end |
|---|--:|--:|--:|--:|--:|
| **fjall 3.1, values in separate files** | 37,346, 26,153, 25,704 | 28 to 30 us | 3,130 | 23 to 48 ms | 648 MB |
| fjall 3.1 | 32,554, 24,027, 23,556 | 31 to 33 us | 4,570 | 30 to 42 ms | 579 MB |
| SQLite with a write-ahead log | 13,237, 10,114, 9,891 | 54 to 58 us | 17,500 | 132 to 267 ms | 537 MB |
| redb 5.0 | 12,451, 9,603, 7,228 | 56 to 62 us | 11,920 | 31 to 149 ms | 544 MB |

Mailbox ids and message ids are random keys, so a B-tree rewrites a page or two for each message, and that gets worse as the tree grows. With separate values, fjall writes a message of 1,624 bytes twice: to its journal and to one file.
We chose it. RocksDB was not tried, because it takes six minutes to build and needs a C++ compiler, and fjall is fast enough.

Each day's message ids have a keyspace of their own, which expires whole. Creating it during the day's first write stopped all writes for 630 ms, which would have hit every host at midnight. The retention pass now creates it in advance.

The whole data set fitted the page cache. **Nothing here shows the behavior at 25 million stored mailboxes**, where a write's lookup of its mailbox reads the disk, and where the collection of deleted values matters.

## Costs of the host

`cargo test -p septet-mailbox-host -- --ignored --nocapture` runs these, with the same uneven traffic. This was one run, in the optimized development profile, at a load average of 300.

| Behind group commit, without HTTP | Embedded | PostgreSQL, with TLS, on the same machine |
|---|--:|--:|
| Writes/s with 16 in flight | 2,823 | 1,432 |
| Writes/s with 1,024 in flight | 24,398 | 13,311 |
| The host's CPU per write, with 1,024 in flight | 31 us | 13 us, without the server's |
| From the start of a write to the waiting read's result, p50 and p99 | 4.5 and 17 ms | 8.5 and 40 ms, across two processes' stores |

| Through a relay, with the embedded engine | Rate | The host's CPU for each |
|---|--:|--:|
| Writes, 512 in flight | 3,275/s | 174 us |
| Writes, 16 in flight | 1,352/s | 302 us |
| Reads of an empty mailbox | 2,283/s | 271 us |
| Tiles of level 0, from memory | 4,073/s | 144 us |

The client and the relay ran in the same process, so these rates do not show the host's limit. From a payer's write to a shop's decrypted message took 4.5 ms at p50, and 49 ms at p99.

Most of a write is the transport. 20,000 payments/s are 80,000 writes/s, which take 14 cores over all hosts at 174 us, and need at least four embedded stores at the rate above (calculated).

## Fitting a sync into 100 kB

Oblivious HTTP pads a request to 2 KiB, and a response to 4, 16 or 64 KiB. That decided the formats.

| Option | Five payments cost (calculated) | Verdict |
|---|--:|---|
| One size for notices and receipts | 2 × 66 kB for the pages | A notice needs 200 bytes, and its timing shows its kind anyway |
| Notices of 256 bytes and receipts of 2,944 | 2 × 18.5 kB | Chosen. The receipt holds the longest inclusion path, of 42 hashes |
| A tile of 256 nodes of height 5, which names 131,072 operations | 5 × 18.5 kB | Too large, and it needs a lower path that the payer does not have when it writes the receipt |
| A tile of 64 nodes at every third height | 5 × 6.2 kB | A host would hash 16 of the banks' tiles for one request of height 3 |
| A tile of 64 nodes at every fourth height, with all upper siblings | 5 × 6.2 kB | Chosen. It names 8,192 operations if the receipt has a location, and otherwise 32 |
| A private read of the path from two hosts | 8 MB of XOR per request | Too slow |

A test counts 95,467 bytes of bodies between a new client and its relay, for both mailboxes, two contexts and five witnesses. That includes a small discovery document, and 12.5 kB for two requests that the just started hosts refuse as stale.
It excludes TLS and HTTP headers, and the acknowledgement. A sync takes three sequential round trips: discovery, then the reads with the context, then the tiles. No size depends on a payment's age.

## Authentication

| Option | Verdict |
|---|---|
| A signature with the address's X25519 key, as in XEdDSA | It gives the host a proof of the owner's activity, and needs the low-level interface of the signature library |
| A challenge from the host | It adds a round trip and 6 kB to each read |
| A key agreement with the host's directory key, a time and a nonce | Chosen. A wrong clock costs what a challenge always would |

A window of time alone was not enough. Within it, a relay could repeat a long poll and see when the mailbox gets a payment. The set of nonces is in memory, so a restart would have reopened the window. A new process therefore refuses all times
up to its start plus the allowed lead, and names the first time that it accepts.

## Cursors

A random id of the store would detect a lost disk, but not a restored backup, after which a host assigns old indexes to new messages. The id of the last message fails too, because a payer's retry can put the same message at the same index.
A hash chain costs 16 bytes for each message and covers all of these cases.

## Following the ledger

Keeping every leaf would take 8 TB a year at 4,000 payments/s, and a new host would have to download all of them. The host instead verifies only the last tile of each level against the anchor, and any other tile against its parent when it is used.
It starts with at most six tiles, and its tile files need no sync and no repair, even after an all-bank restart has lost blocks.

One host costs three banks one long poll for each anchor, and one of them a tile for each 128 payments and another for each anchor. At 20,000 payments/s those are about 200 requests/s over all banks, or 0.01 for each payment (calculated).
Following one bank was simpler, but a bank that withholds new checkpoints could then have delayed every wallet of that host.
