# An archived snapshot of lost blocks stopped every restart

Status: fixed

- **Found by:** a model testing the all-bank restart.
- **Symptom:** Five banks archived a snapshot above the other two stores, and lost their disks. In the restart each installed its snapshot and exited with `lacks the history at offset`. In later epochs, no bank served the blocks below that snapshot.
- **Cause:** An empty bank installed its archive's snapshot on the strength of its signatures, which stay valid when a restart loses the block. The same could happen long after the restart.
- **Fix:** It installs that snapshot only if three peers serve a certified block with its height and time. Otherwise it uses the peers' snapshot.
- **Rejected:** Comparing heights alone fails once the new chain has passed the snapshot. Restarting from the snapshot would leave a permanent gap, because blocks reach the archive only after the retention period.
- **Cost:** One chunk from each peer, and up to 10 s. The peers send all keys if fewer than three of them can read the block, as when their archives are down.
- **Test:** `ignores_an_archived_snapshot_of_lost_blocks_during_and_after_the_restart`, which failed without the fix. `installs_the_archived_snapshot_although_two_banks_are_down` shows that the archive is still used.
