# Monthly keys

## Problem

Tracing needs one independent threshold key for each month, without a dealer. A dealing takes 8.5 ms to verify inside execution. Keys are never
discarded, so after ten years a resharing must carry 132 of them, and it can be interrupted or superseded at any point. The result is specified in
[monthly-keys.md](../docs/protocol/monthly-keys.md).

## Decisions

Only the chosen options were built. The figures for the others are calculated.

### When a resharing counts as complete

| Option | Consequence |
|---|---|
| The escrow key first, and the months afterwards, each with its own epoch | A successor has its escrow share minutes earlier. But a custodian destroys its old decryption key when the epoch completes, and would lose the months that are not carried yet. That rule, the limit of one successor at a time, `key status` and the operator's instruction to destroy backups would each need the oldest epoch of any month. |
| One dealing for all keys | 2.3 MB and 1.1 s of verification in one block, or a new proof |
| **The months first, the escrow key last, and one switch for all** | Every key is always in the current epoch, so none of those rules changes. A superseded resharing discards its work, and the old operator keeps a current share for some minutes longer. |

### What limits the work

- **One sharing is open at a time,** and it follows from the state and the block time. Nothing is stored when a month becomes due, so the
  passing of time changes no hash, and a ledger whose custodians never deal has the same checkpoints as before.
- **One monthly dealing in a block.** Custodians react to the same checkpoint, so without the rule five dealings could share a block and delay it by 42 ms.
  A deferred dealing costs a resubmission. The rule does not apply before the escrow key exists, where it would only slow every new ledger down.
- **An invalid dealing excludes its bank from the whole epoch,** in the existing list of bad dealers. Excluding it for one month would let a faulty bank
  add 132 invalid dealings to each resharing, and would need a second list, metric and alert.
- **One new key an hour.** Thirteen keys at once would add 65 entries in the first minute of every test cluster, racing with tests that count entries.
  The first key is dealt *before* the escrow key, so the ledger is idle from the moment that it is ready, as it was before. The first entry after key generation is now number 10 instead of 5.

### Formats

| Question | Rejected | Chosen |
|---|---|---|
| Binding a dealing to its month | A field in `DealingContext`, which is part of stored states and of evidence | An id derived from the ledger's id and the month. The escrow crate is unchanged. |
| Certifying the keys | A field in the public parameters, which earlier wallets could not decode. The keys inside `KeyState`, which would add 93 kB to each evidence bundle. | `key_state_hash` hashes both. A bundle has 32 more bytes, exactly if that hash is not the key state's own, so earlier bundles decode as they are. |
| The month of an anchor | Two bytes with each anchor, in a list whose encoding is shared with earlier rule versions | A first anchor time for each key, which a wallet can use too |
| A sharing's context | Stored whole. Decoding it verifies seven proofs of possession. | Derived from the epoch's |

## Measurements

AMD EPYC (Zen 5, AVX-512 IFMA), in the optimized development profile. Other builds kept the load average between 250 and 500 on 32 cores, so all
times are upper bounds. The first table is from `cargo test -p septet-ledger measure_ten_years -- --ignored --nocapture`, with one run for each of two resharings.

| With 132 keys | |
|---|--:|
| State | 93,089 bytes |
| State just before a resharing completes | 176,381 bytes |
| Hashing it, after each dealing | 0.2 and 0.6 ms |
| Median block with one dealing | 13.4 and 12.8 ms |
| Decoding it, at a validator's or a custodian's start | 363 and 652 ms |

| One run of a devnet, from the custodians' logs | |
|---|--:|
| From the first monthly dealing to the first escrow dealing of a new ledger | 0.7 s |
| Resharing one monthly key | 3.7 s |
| Resharing the escrow key, until the first custodian has its share | 1.2 s |

At that rate, 132 keys take eight minutes and add 11.5 MB to the ledger.

Decoding is slow because it decompresses 14 public shares for each key, and checks that they are in the subgroup. A custodian repeats it whenever the state changes,
which is five times for each key during a resharing. Decoding a key set only when it is used would remove that cost without changing any encoding. It was not built,
because the cost is a tenth of this in the first year.

## Bounds on cost

| Resource | Bound |
|---|---|
| Verification | One monthly dealing in a block, once payments are possible |
| What a faulty bank can add to the ledger, or have verified | One valid dealing in each sharing that it could not complete without three honest banks, and one invalid dealing in each epoch |
| Entries | Five dealings, or 87 kB, for each new key and for each key in each resharing |
| State and snapshots | About 700 bytes for each key, and about twice that at the end of a resharing |
| A custodian's start | It decodes that state, and reads no monthly dealing |
