# A store whose local snapshot is above its certificate cannot join a restart

Status: fixed

- **Found by:** a model, in seed 129 of the simulation.
- **Symptom:** In an all-bank restart from ledger copies, a validator exited with "the store lacks history or is fixed up to height 117". The highest certificate had height 116. With only that copy, the ledger could not restart.
- **Cause:** A store took its local snapshot at the last committed block, which may have no certificate yet. A restart must discard such a block, and a store cannot roll back below its snapshot.
- **Fix:** The store seals its overlays as before, but writes the snapshot only once it has a certificate of that block or a later one. It makes that certificate durable before the manifest.
- **Rejected:** A rollback below the snapshot needs the earlier state, and the removal of keys from merged runs and from shards. A snapshot only at moments when the last block is certified may never be due under load.
- **Limits:** The overlays must stay bounded, so a snapshot does not wait in state transfer, whose blocks a peer's certificate has proven, or beyond four intervals (384 MiB of blocks) without a certificate. If a restart must discard those blocks, the error still asks for another copy.
- **Test:** `keeps_its_snapshot_at_or_below_the_certificate_that_survives_a_power_loss`, and seed 129.
