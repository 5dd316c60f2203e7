# Review of state transfer, the archive, the portable verifier and identity recovery

A model that wrote none of this code read it at commit 15c0981. It ran nothing, so each scenario follows from the code
alone. This is not an audit. The assumptions were two Byzantine banks, and a power loss at any point.

It found no false proof accepted, no valid one rejected, no lost body, no wrong or missing nullifier, and no leak. It
found one way to stall a bank, and two restart loops. The table describes that commit, not later fixes.

## Faults

| # | Where | Scenario | Remedy |
|---|---|---|---|
| 1 | `fetch_chunk`, `BlockChunk::verify` | The first response to a hedged call wins, and an empty chunk under an old certificate is valid. With two faulty banks three apart in the rotation, one is asked within 500 ms. If an honest chunk takes longer, as below 67 Mbit/s or from a slow archive, the empty one wins every call. Transfer and backfill stall, and no bank is excluded. With that bank behind, the two can halt the ledger. The release has the same call. | Let a short chunk win only if it reaches the highest known certified height, or once all attempts have ended |
| 2 | `Store::replay_log` | Replay looks up the keys of every operation but payments, and runs before the repair. If a deposit after the local snapshot needs a damaged page, every start fails, with a message that promises a repair. | Repair before the replay |
| 3 | `Reader::repair_tags`, `Reader::answer` | A damaged tag page is not repaired while its notes are in an unreachable archive. Each wallet query that reads it stops the validator again. | Answer `unavailable`, since the run is marked |

All three were fixed after the review, with tests of the store and of the choice among chunks. A short chunk now wins only once
three peers have sent blocks, one of which is honest. No test runs the stall on a network.

Three more cases each need an unlikely coincidence:

- `Tables::commit_changes` sets the snapshot in memory before the manifest is durable. If that write fails while a bank
  archives right up to its snapshot, the archiver can discard blocks that the next start must replay. The archive has
  them, but replay does not read it.
- `Index::rewrite_page` reads the other runs that overlap its values. If one has a damaged page for the same keys, neither
  is repaired.
- An object's header holds the page count of all earlier segments, but its name does not. Two stores with different
  earlier segment sizes can write different objects under one name. Reads detect that.

## What holds

**Snapshots.** Five signatures cover the description's hash and size, and the description covers the state and each key
with its value. A bucket is checked before it is written. Runs are synced before the install record lists them, and the
gap file precedes the manifest, so a crash repeats the commit. Execution resumes only after the install, with a new
preparer over the new index. The backfill ignores keys of later entries, and must end at the installed checkpoint. An
answer from the old tables carries the old certificate.

**Archive.** The directory backend sets `with_fsync(true)`. In `object_store` 0.14.3 that syncs the file, its directory and
each directory that it creates. The order is upload, comparison, durable catalog, then holes, and only below the local
snapshot or the gap's start. Each page that is read back is checked against a local SHA-256 hash. A repair needs those
hashes, or equal bytes from three other banks. Notes and tiles are archived after a check of their CRC only.

**Verifier.** The tangent's offset, the monic line and its interpolated product were derived again and agree. A zero
denominator is replaced by one before the shared inversion and clears only its own mask, so a malformed point changes no
other verdict. For a subgroup point none is zero, and without one the affine formulas are exact, so the subgroup equations
decide as before. A monic line is never zero, and an identity in G1 leaves `w^3`, which the final exponentiation removes.
Modular addition cannot overflow, since both moduli have a clear highest bit.

**Identity records.** `r` is fresh. The nonce is a hash of a random 32-byte secret and the whole statement, which fixes `r`
and the challenge. The secret is read only to encrypt and to recover. Whoever holds a backup of the console's database can
read that bank's later registrations too, as intended, and no code replaces the secret.

## Scope

| Part | Read | Not read |
|---|---|---|
| Store | `snapshot/`, `archive/`, gap, backfill, manifest, recovery, maintenance, tables, streams, preparer, base migration; the index's runs, overlay, compaction and repair; the reader's root, history, snapshots and repair | Index pages, filters and the run writer; `write_batch.rs`; the disk backends; the reader's wallet and bank queries |
| Validator | `transfer/`, the archive task, peers, queries, service, certifier, the execution pipeline | Ordering, consensus, the vote log, `progress.rs`, the fetcher, workers |
| Ledger | Executor, preparation, index keys, chunk and snapshot verification | The rules of each operation, the state's encoding, the Merkle log |
| Archive storage | `septet-archive`; the lines on syncing in `object_store`'s `local.rs` | Its S3 client |
| Arithmetic | Affine steps, lines, Miller loop, weights, equation, buckets, the portable backend; the changes to `Fp12` and the final exponentiation | Decompression, projective formulas, the IFMA backend |
| Escrow | `identity.rs`, the change to `linear_proof.rs`, the console's calls | `derive_scalar`, the protection of the console's database and backups |

Of the integration tests, only those of index repair were read.
