# Repairable damage stopped the validator at every start

Status: fixed

Found by a model testing the archive and the store, on running banks. One flipped bit in backfilled notes was fatal when their
tags were indexed, and the queued repair ended with the process. Indexing now waits for the repair.

Two other reads made the same mistake. The start read the record of the local snapshot's block for an offset that the manifest has
too. The snapshot builder exited if its block's record was damaged or archived; it now reads the archive, and else skips that
snapshot.

Tests: `repairs_notes_that_are_damaged_during_the_backfill`, `opens_and_repairs_a_store_whose_block_records_are_all_damaged` and
`hashes_a_snapshot_whose_block_is_archived`.
