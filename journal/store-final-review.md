# Review of the rollback point, the shards' prefetch and the fixed segment size

A model that wrote none of them reviewed 14cc6637, 4f05c613 and 812a2220. It looked for a wrong answer about a nullifier, a lost certified block,
diverging banks, and a store that does not open after a crash. It read the code and ran the store's tests. It ran no cluster and no simulation.

## Bugs found and fixed

| Bug | Cause | Fix | Test, which failed first |
|---|---|---|---|
| After a restart had lost a snapshot that a bank was installing, that bank's next snapshot had another digest than the other banks'. Each later one extends it. The bank also kept offering the lost snapshot | An install saves the description and its certificate first, and a new snapshot extends the key digests of the highest description below it. The rollback removed only blocks | A rollback removes the install's record, the certificate and the descriptions above its height, also if it has no block to remove | `discards_the_snapshot_of_an_incomplete_install` |
| A query during a rollback failed the store, which stops the validator. Peers ask for blocks during a restart | The arrays end below the certificate until the replay has refilled them. This is older than the rollback point | Queries get `NotCertified` during a rollback | `answers_or_defers_each_query_during_a_rollback` |

The existing test of a rollback during an install missed the first bug, because its new ledger stayed below the lost snapshot's height.

## Suspicions that reading did not confirm

- **A prefetched answer after a pass, a move or a rollback.** The cache holds the `Arc` of its map and is compared by address, so no later map can match. Every change of the map makes a new one, and a rollback or an install makes a new cache. The local index is read at execution.
- **A rollback during archiving.** The archiver reads nothing after the rollback point, and the rollback truncates nothing before it.
- **A rollback point that returns after a power loss.** It is removed if it is not below the manifest or precedes an install, and is not used if the archive or the shards are ahead of it.
- **Priority inversion.** No low-priority thread of a pass holds a lock of lookups across disk or network I/O. The longest hold is a scan of about 1/64 of the overlay, under its read lock.
- **Memory.** At most 128 pending blocks prefetch, and the cache is cleared at 524,288 answers.
- **A 0.3.0 bank with another `segment_size`.** It starts and logs a warning, and the changelog has the step. The tests that set the option run on test networks.
- **Slow machines.** The new tests wait for conditions. The in-memory shards respond inside the call, so no hedge timeout can add a request that a test counts.

## Mutations

| Mutation | Test that failed |
|---|---|
| Every network honours `segment_size` | `gives_all_banks_one_segment_size_except_on_a_test_network` |
| The prefetch skips one key | `prepares_prefetched_blocks_without_a_call_to_the_shards` |
| A lookup uses the answers of any map | `uses_a_prefetched_answer_once_and_only_for_its_versions` |
| A store with a gap refuses a rollback | `discards_uncertified_blocks_after_a_gap_and_then_fills_it` |
| The shards follow the manifest's snapshot | `discards_the_blocks_of_an_incomplete_transfer_with_and_without_shards` |
| The archiver follows the manifest's snapshot | None at first, since the certificate stopped the archiver too. `discards_many_snapshot_intervals_of_uncertified_blocks` now has a later certificate, and fails |

## Limits, by reading alone

- The prefetch tests call the store directly. The validator's call of it has no test of its own.
- A replay writes no snapshot above the certificate. After a crash between a rollback's manifest and its truncation, the overlays hold the keys of all uncertified blocks.
- A machine that stops responding during a refill can cost one timeout for each copy, now one after another. A changed list of machines waits for that pass.
- Banks that shared another `segment_size` in 0.3.0 change it at different heights, so their segments can differ from then on. That is [the open bug](bugs/open/nothing-after-a-gap-is-archived.md) of adoption.
