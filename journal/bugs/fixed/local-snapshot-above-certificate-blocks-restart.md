# A store whose local snapshot is above its certificate cannot join a restart

Status: fixed

- **Found by:** a model, in seed 129 of the simulation.
- **Symptom:** In an all-bank restart from ledger copies, a validator exited with "the store lacks history or is fixed up to height 117". The highest certificate had height 116. With only that copy, the ledger could not restart.
- **Cause:** A store took its local snapshot at the last committed block, which may have no certificate yet. A restart must discard such a block, and a store cannot roll back below its snapshot.
- **Fix:** The store seals its overlays as before, but writes the snapshot only once it has a certificate of that block or a later one. It makes that certificate durable before the manifest.
- **Second fix:** The overlays must stay bounded, so a snapshot does not wait in state transfer, before an install, or beyond four intervals (384 MiB of blocks) without a certificate. In those cases the store first copies the previous snapshot to `rollback-point`. The archive and the shards stop there, so a rollback only rewrites the local runs that have later entries, writes that snapshot to the manifest, and replays the log. A store with a gap now rolls back too, unless its backfill is running.
- **Rejected:** A snapshot only at moments when the last block is certified may never be due under load. Runs that the manifest does not list would bound the overlays too, but could not be merged, and a crash would replay a whole transfer.
- **Limits:** [An installed snapshot](../open/installed-snapshot-blocks-restart.md) cannot be discarded.
- **Tests:** `keeps_its_snapshot_at_or_below_the_certificate_that_survives_a_power_loss`, seed 129, and the store's `rollback` tests.
