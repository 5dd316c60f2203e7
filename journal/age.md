# An old ledger

Four costs grew with the ledger's age or with its state. All figures are from an AMD EPYC (Zen 5, with AVX-512 IFMA) that
other builds shared, in the development profile at optimization level 1, so they are upper bounds.

## A large state in every snapshot

With a million frozen accounts, each local snapshot, each compaction and each certified snapshot wrote 68 MB.

| Option | Why not |
|---|---|
| A file for each large field of the state, rewritten when its `Arc` changes | Every new large field needs code in the store. One changed hold would rewrite millions. The signed description would change, and with it the install and the archive's copy |
| A log of changes to the list | A second recovery path beside the block log |
| **Content-defined chunks of the encoded state (FastCDC, 256 KiB)** | Chosen. It knows no field, a small change writes one or two chunks, and the signed bytes stay the same |

A compaction reuses the manifest's list of chunks, and encodes nothing. A snapshot still encodes and hashes the state, and
compares each existing chunk, because a shared chunk would otherwise keep its damage forever.

## The history of a new store

The backfill executed every block, which took two months for each year, and nothing after the gap could be archived meanwhile.

| Option | Why not |
|---|---|
| A second catalog that starts at the gap's end | Two deleted ranges in every stream and a merge of catalogs. The backfill would still take months |
| Verify each object against the ledger's roots, without execution | It reads and hashes all 700 TB of five years, and hashing the notes is most of the cost of execution anyway |
| Five signatures on the catalog, in the snapshot | Banks archive at different times and may choose their segment size, so no catalog is part of the replicated state |
| **Adopt the catalog that three banks give** | Chosen. It is 0.35% of the history, and its page hashes already authenticate objects for reads and for the refill |

After an adoption the store has no executor state at the catalog's end, so the blocks of the retention period are copied by
hash too. Three equal answers are the rule by which damaged history was already repaired. The roots of the installed snapshot
also cover the adopted frontiers, but not the page hashes, which rest on the one honest bank among the three.

Three details came from thinking through crashes. The probe object requests the refill before the catalog grows, or a restart
would take an empty archive for a complete one. A refill pass that began before an adoption starts again. And a bank uploads
its own due segments first, because adoption deletes the local copy.

## The index

`SEPTET_KEY_COUNT=N cargo test -p septet-store --lib -- --ignored --nocapture index::benchmark` builds an index from hard links to one run, so the page
cache serves every read. The load average was about 200.

| Keys | Runs | Open | Memory | Descriptors | Lookup of an absent key |
|--:|--:|--:|--:|--:|--:|
| 1.1 billion, all with filters | 64 | 0.7 s | 2.8 GB, of which 1.7 are filters and first keys | 64 | 0.2 us |
| 11 billion | 1,024 | 0.03 s | 1 MB | 0 | 6.5 us |
| 2.5 trillion | 65,536 | 1.0 s | 36 MB | 0 | 11 us |

The low levels come on top: up to 2 billion keys with 3.1 GB of filters, which take about 1.3 s to load at the rate of the first row. Before, the first keys alone took
0.8 GB at 11 billion keys and 200 GB at 2.5 trillion, and the filters up to 12 GB, because a payment now has four keys. The first row took 2.4 s and 3.5 GB while
Borsh grew each filter step by step. A filter is now allocated once. The remaining excess is probably the read buffers of 32 threads, which the allocator keeps.

**The target of equal latency is missed, and cannot be met with twice the memory.** 3.4 GB are 2.5 bits for each of 11 billion keys, and such a filter lets 30% of the lookups through.
A lookup beyond 2 billion keys therefore reads a page. That cost then stays constant up to 34 billion keys, and doubles once.

| First keys | Why not |
|---|---|
| Every 64th in memory, and interpolation between pages | Still 3 GB at five years, and old files would have to be read whole at a start |
| A checksummed second level in the file | A new file format, with a rewrite of every run |
| **Interpolation in the existing array on the disk** | Chosen. The 3 KB that it reads have no checksum, so the result must follow from the pages alone. A key after a page's last one costs a second page, once in 200 lookups |

One tier rewrote all keys for each spill from the low levels: 1,250 writes per key at five years, or 400 MB/s. With a lower tier of 34 billion keys it is 8 + 73 writes, or 26 MB/s and
1.3 million keys/s. One thread merged 3.7 million keys/s, and three merged 9.7 million. The price is the second page read.

## A change of the committee

Every process executed its program again. The index above no longer opens slowly, but the filters and the replay of the log still take seconds.

| Option | Why not |
|---|---|
| Replace the committee inside the running components | Every component would need a second way to initialize, and the argument for votes would be new |
| Keep the filters in shared memory across `execve` | The replay remains, and it needs unsafe code |
| Recover the store from its `Drop` after aborting all tasks | An aborted install can still write runs, and an aborted log writer can still write a frame |
| **Stop execution and the log writer cooperatively, abort the rest, and start it with the open store** | Chosen. It is a crash to everything but the store, and any refusal falls back to `execve` |

The changed bank, workers, custodians and consoles still execute their programs again. They hold no state that grows with the ledger.

In the simulation, with 30 ms round trips, a payment that starts right after a change settles in 96 ms. `committee-change.toml` at 0.2% of full size had a gap of 1.7 s, on a machine whose load average of 300 gave
ordinary payments a median of 1.8 s. That run shows only that six validators continued. [Performance](../docs/performance.md#faults) has the gap at full size.

## The wiped bank of the main job

In three runs on Zen 3, the wiped bank was not ready 39 s after its start. We suspected that its custodian waited for key dealings from the backfill. It does not: it asks for them with
`GetEntries`, which the peers answer during a gap, and `installs_snapshot_while_one_bank_lies_and_one_stalls` has such a custodian decrypt while all history is withheld.

The likely cause is the install. 1.1 billion keys cost 290 core-seconds at niceness 10, on cores that the banks and the generator mostly use. That took 29 to 35 s on the faster machine with IFMA, and the validator's `/ready` then also
waits for the backfill of 800,000 payments. The run was not repeated, so this is a calculation and nothing was changed for it.

The two figures also measure different things. The benchmark polls `/ready`. At `6a40377`, which took 29 to 35 s, that meant "has caught up and votes". Since `1ffea51a` it also means "has its whole history", so that
no operator replaces another disk too early. The benchmark waits for the validator first, and so reports nothing for a bank that already settles payments. With the install and the 31 s that
[a backfill took on separate machines](main-job.md#on-separate-machines), 39 s cannot suffice.

A run at `--rate-scale 0.35 --preload-scale 0.02` (release build of `c48464dd`, Intel Xeon with 32 cores, load average about 300) shows that no other role adds a wait. The validator installed the base state in 10 s, and
executed 7,912 blocks in 47 s, because so short a ledger has no snapshot that is worth an install. The custodian and the console had recovered 0.3 s after it. That overloaded run left 37 payments unsettled.

## The time to rebuild a bank

The [operator's table](../docs/operator-guide.md#time-to-rebuild-a-bank) is calculated from the formats' sizes, and from an install's measured cost of 0.23 us per key at the receiver.
At 4,000 payments/s and four keys for each, the index has 505 billion keys after one year and 2.5 trillion after five. An install passes through the validator's machine with 18
requests at a time, so neither a faster link nor more machines shorten it much. If the archive has survived, the validator then reads the archived notes once, which is 3% of the archive.
