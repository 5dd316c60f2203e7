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
