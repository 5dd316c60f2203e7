# Smaller decisions in the worker

**Batches expire by block time.** A lifetime of 30 s bounds the validator's duplicate window, the credit that an
uncertified batch holds, and the disk that it occupies. Sequence numbers per origin would have required a bank's workers
to share state.

**Batches carry ledger time.** The first version used the worker's clock. A model review showed that a clock that was
briefly a year ahead would keep a segment, and all later ones, from being pruned, and that a clock 30 s behind would
make every batch expire unordered. A worker now adds its elapsed time to the last certified block time.

**The log holds no proofs.** The starting design stored them and pruned them later. Nothing reads a proof once five banks
have signed for it, and it is 19% of a payment's bytes.

**`stale_freeze_root` carries no changes.** The starting design attached the freeze list's changes to the error. A payment
names a root, whereas changes are indexed by the list's version, and an update includes 7 kB of shard roots. Wallets
already fetch `/v1/freeze-list/changes`, so the error only sends them there. It costs one round trip before a proof that
takes much longer.

**Tiles are not cached in the worker.** The validator reads them from the page cache, and they are marked immutable for
any HTTP cache in front of the bank.

**Seals align with multiples of the interval.** Banks with synchronized clocks then send their batches together, so that
they can share a verifier call and a sync. The gain was not measured by itself.

## Where the time goes

The aim was a few microseconds per payment besides verification, and it is missed. In a profile of a saturated worker
with about 55 payments per batch, vector arithmetic was about two thirds of the samples, the kernel 9%, `memmove` 5%,
the glibc allocator 3% (since replaced by mimalloc), SHA-256 1.5%, link encryption 1.4% and Ed25519 1%. The whole was
161 us per payment. At 8,000/s on separate virtual machines, with 13 payments per batch, it was 227 us, which suggests
that costs per batch and per call dominate the remainder. A longer seal interval would trade latency for them.

## Fuzzing

`fuzz/run 15` ran each of the 28 decoders for 15 s, between 15,000 and 1,250,000 inputs each, and found nothing. That is
a smoke test.

Ten later targets cover the link's records, both logs, the wallet file, batch evidence, bundles and the store. They ran
for 45 s each and found nothing: 450,000 to 2,280,000 inputs each, and 11,000 and 16,000 for the two bundles. The store
target opens and queries a store per input, so ten processes reached only 1,461 inputs in 50 s. Most mutations of the
store, the batch log and the sealed bundle end at a checksum, so those targets test damage and not crafted content.

## The seal interval

One short run each at 8,000/s, with seven banks on one 32-core machine. CPU time is per payment and bank.

| Load | Seal, ms | p50, ms | p99 of a typical second, ms | Worker, us | Validator, us |
|---|--:|--:|--:|--:|--:|
| `peak.toml` | 10 | 168 | 190 | 188 | 87 |
| | 20 | 180 | 207 | 172 | 73 |
| `invalid-proofs.toml` | 10 | 192 | 230 | 261 | 87 |
| | 20 | 182 | 214 | 232 | 67 |

Short seals win while the machine has CPU time to spare, and long ones when it has not. The product uses 15 ms.

## Timers and limits of a worker

1. **Admission.** The entry worker decodes the payment and admits it if its [window](../docs/protocol/batches.md#overload) allows. A request with
   the same body and proof as one in flight shares that one's result.
2. **Grouping.** The worker closes a group at 256 payments, or at the next multiple of its seal interval: 10 ms for
   each worker of its bank, and at most 40 ms. It waits one more interval for every 16 groups in flight, so that slow
   or stalled consensus has fewer certificates to order.
3. **Ledger checks.** One query asks the own validator about the whole group. Committed payments get their certificate,
   and those that execution would reject get their error. Neither kind reaches the proof verifier.
4. **Verification.** The worker finds the invalid proofs among the rest, and seals the valid payments as a batch.
5. **Acknowledgement.** One worker of each other bank verifies the proofs while it syncs the bodies, and the origin syncs
   them. Each then sends its acknowledgement to all seven validators, in one message per verifier call, and to the origin.
6. **Ordering.** A leader [lists the batch](../docs/protocol/ordering.md) in a block. For validators that missed acknowledgements, the origin
   sends the certificate 250 ms after the fifth acknowledgement, and repeats it at intervals that double from 0.5 to 4 s until the batch is executed or expires.
7. **Execution.** Each validator gets the bodies from a worker of its bank. Execution repeats every check of step 3, so
   nothing that a worker concluded about nullifiers, anchors or freezes decides an outcome.
8. **Result.** The entry worker long-polls its validator, which sends the outcomes and entries of that worker's own batches
   with the Merkle nodes around them. From these it builds the commit certificates. A
   payment rejected for a spent nullifier is looked up once more, since another bank may have committed the same payment.

Credit returns when the batch is executed or expires, and until then the worker keeps it in memory with its proofs. Batches wait for the verifier in a start-time fair queue, weighted
by their number of proofs, so a flood from one bank delays another bank's batch by at most one verifier call of about 512 proofs. Batches of
different origins share a call and a sync. A call starts when 64 proofs are queued, or else after 2 ms. If the previous call is still running then, the
new one waits for it to end, for at most 16 ms more or until 128 proofs are queued, so that a busy worker makes fewer and larger calls. If no call was running, a call of 64 or more
proofs is split between two threads while half of the threads are idle.
A batch that is executed before its turn is neither verified nor acknowledged.

The batch log is a sequence of 32 MiB segments under `batches/`. All batches that arrive during one sync share the
next one. The log holds bodies only, because nothing reads a proof after its batch is ordered. On restart a worker
discards and logs an incomplete last write. It stops with the file's name if an intact frame directly follows a damaged one, or if the
end of an older segment is damaged. After wider damage, such as a lost sector, it logs the file as damaged and keeps every later intact frame.

A worker that lacks a batch asks its own bank's other workers, then the signers, the origin and the remaining banks. It
asks the next source when one fails or [sends nothing](../docs/protocol/links.md#asking-several-sources) for 50 ms, and accepts only bodies that match `bodies_digest`. At least
three signers are honest. A source that has failed is asked again every 500 ms, and the validator logs a block whose batches are missing
for 10 s. A worker serves each bank at most 128 MiB per second.

A bank's workers share one key. The first two bytes of the batch digest select the worker that receives a
batch, which spreads verification evenly. An origin backdates a batch by a few milliseconds until the digest selects
itself. If the selected worker refuses, is disconnected or makes no progress for 3 s, the origin tries the next, and
repeats the round every 250 ms. A worker refuses while one write to its log has taken a second, unless it is its bank's only one. Each bank is called
independently, so a slow one delays no other.

Each limit is at least 1,024, unless the [links are full](../docs/protocol/links.md#when-payments-exceed-the-bandwidth). It is up to a quarter higher for a payment whose anchor is up to 4 seconds old, so
the youngest payments are refused first. An admitted payment therefore takes about one second, wherever the bottleneck is; a refused one takes longer with its retries. The
wait for consensus counts as neither, because refusing payments would not shorten it while blocks have room. The workers
of a bank never have more payments in flight than 49,152 times the lowest number of workers of any bank, which also covers full blocks and false block times.

A payment that a worker has recently executed in its own batch, or received in another bank's, waits for that batch's execution, and is then looked up
in the ledger. Wallets' retries at further banks are therefore not admitted, verified and ordered again. Since
the other bank may never certify its batch, the wait ends once the batch has taken twice the worker's own current
latency, and after 3 seconds at most. During a stall the copy then gets `pending`. Otherwise it is admitted, so retries are
verified again while a running ledger's latency exceeds 3 seconds.

A [backup submission](../docs/api.md#choosing-banks-and-workers) first waits `hold_ms` for such a batch to arrive. That time grows in
proportion once the worker's own payments take over 60 ms to five acknowledgements. Wallets select a bank's worker by nullifier,
and a batch goes to the worker with its origin's index, so the batch and the backup meet if each bank's number of workers is a multiple
of this bank's. Otherwise the worker adds 1.5 times its latency, after which the ledger check finds the payment committed.

Near capacity, a busier bank's queue can outlast that hold. A worker whose groups take over 15 ms to check and verify adds 16 times the excess,
if that lasts and is 150 to 800 ms, to each 60 ms of hold and to the wait for another bank's batch. From 400 ms on, a backup gets `overloaded` after its hold instead of
starting, and the wallet's retry replaces it. A worker with any excess that has refused a payment in the last second answers so at once, unless it has seen the backup in a batch.
Other banks' batches share the verifier, so faulty banks may cause that state. A payment that they also drop then waits for the retry.

Wallets' proofs use at most half of a worker's verifier threads. At most 16 wallet queries are at the validator at a
time, and `/v1/status` is answered from the worker's memory.
