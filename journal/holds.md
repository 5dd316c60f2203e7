# Holds and seizures

The account circuit had floors and burns, but no order created them. A court's system sends 27,000 holds and 22,000 seizures a day, in batches, and a seized account stays held until its owner's wallet
next runs. Held accounts therefore accumulate by the million. The options below were compared by reasoning, and only the chosen ones were built.

## Outcomes of rows

| Option | Fault |
|---|---|
| A batch applies wholly or not at all | One expiry among 22,000 accounts changes a version and voids the batch, which five banks must then approve again |
| Outcomes in the ledger's state | They grow without a bound, and a court cannot verify them offline |
| **An entry that execution appends** | Chosen. It has an ordinary certificate, and the store, the archive, state transfer and `audit` already handle entries that their block does not list |

The seizure's note is such an entry too. Readers of the ledger rely on an entry's notes following from its body, and on only payments having two. One note for each row would also have put 22,000 notes a day into
one cohort's bucket, and cost the court's wallet 1,375 sweeps. An order thus has one recipient and one note.

## Where hold leaves lie

The first specification put them in the tree's 24 unused shards, with slots of their own, and kept a second root for wallets of 0.3.0. That needed a second summary, a second certified root, for which a checkpoint has no field,
and requests that only held wallets send. They now lie in the upper half of the account's own shard, at twice its gap's slot. The summary, the requests and all encodings of a list without holds are unchanged.
The price is that a wallet of 0.3.0 cannot read the list once it has a hold.

The leaf after a hold leaf is the seized amount. Without it, a seizure would not change the root, and a wallet would neither notice the seizure nor be able to check a host's claim of one.

## Versions

A counter for each account would have to outlive the account's holds. The sequence number of the last change does not work either: an expiry has no entry, so it shares a number with the next order.
One counter for all accounts needs no record. All rows of one seizure are compared with the version before the order, so that several creditors of one debtor fit one batch.

A burn leaves the version alone, so approvers can hold a `sum` from before a burn and a `seized` from after it, which overstates what is left by the burned amount. The record therefore has the last burn's sequence number
and the value of `seized` when the version was set.

## Routine holds

A routine block that started a freeze interval would make an urgent freeze wait 3 s. It starts none, so proofs are invalidated once more in ten minutes. The hold interval derives from `freeze_interval_ms`, because
the genesis of an upgraded ledger cannot gain a field.

## Cost of a block

A store keeps the state of several blocks, so a change copied its whole shard, and a batch the whole tree. Shards and hold records are now persistent maps (`rpds`) and arrays of shared chunks.

`cargo test -p septet-ledger --test execution measure_blocks_with_many -- --ignored --nocapture`, at `opt-level` 1 on an AMD EPYC (Zen 5, with AVX-512 IFMA) that other builds were loading, so only the trend counts:

| Held accounts | 27,000 holds | 22,000 seizures | Fastest of 20 burns | Empty block |
|--:|--:|--:|--:|--:|
| 27,000 | 408 ms | 188 ms | 0.53 ms | 8 µs |
| 54,000 | 410 ms | 349 ms | 0.54 ms | 9 µs |
| 270,000 | 2,527 ms | 1,487 ms | 0.68 ms | 12 µs |
| 999,000 | 2,702 ms | 1,081 ms | 0.62 ms | 9 µs |
| 2,025,000 | 1,155 ms | 926 ms | 0.71 ms | 19 µs |

The load average was about 100 on 32 cores. In an earlier run, the same batches of holds took 470 to 1,425 ms, and the single burn after each seizure up to 90 ms.

Every payment behind a batch waits for its block. That is the cost that remains, and applying the rows of different shards in parallel would lower it.

## Hosts

A bank kept 8,192 changes, so every batch made each host download and hash the whole list, and start again if the root moved meanwhile. Banks now keep about a million changes, and serve them in pages.
A host that is further behind downloads only the shards that differ, follows the changes that arrive meanwhile, and keeps a tree that is ahead of its checkpoint for the next round.
A wallet still gets at most 5,000 changes, and so downloads its group of shards after each batch.

## The wallet

A burn shows its account and amount. The wallet gathers the amount first, because a burn in parts would show the balances of subaccounts. It burns only after a sync, because a burn next to a withdrawal
would name the account that withdrew. A witness from before the wallet's own burn still has the higher floor, and would make a covered payment fail, so the wallet waits for a newer one.

## Checks

The model in `tests/execution/hold_model.rs` lets debtors spend all that any recent root allows, and lets approvers seize all that a hold has caught, from inquiries of any age. With the current `seized` in place of
`seized_at_version`, it fails with "a seizure has created money". If a routine hold keeps the accepted roots, it fails with "spends held money".

A [review](holds-review.md) then bound each seizure to the history in which it was approved.
