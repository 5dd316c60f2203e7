# Replacing all disks without waiting for readiness can lose history

Status: open

- **Found by:** a model reading the journal, and seed 607 of the simulation.
- **Symptom:** A bank with a new disk votes from a snapshot, and fetches older blocks in the background. If all seven replace their disks before any has finished, the blocks that were in no archive are lost, with their payments' escrows and the monthly keys' dealings.
- **Cause:** No copy is left. The banks that are still fetching count as faults, so this takes seven at once.
- **Why no fix exists:** Software cannot keep an operator from erasing a disk. It can only say when that is safe, which `/ready` and `septet bank status` do. Delaying votes until the history is complete would make one lost disk a fault for hours without keeping any copy.
- **Test:** None. No behavior could be asserted, since the data is gone. [The earlier fix](../fixed/rolling-disk-replacement-loses-history.md) has the tests of everything that an archive can restore.
