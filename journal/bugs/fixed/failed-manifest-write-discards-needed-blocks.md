# After a failed manifest write, the archiver deleted blocks that the next start needed

Status: fixed

A model reviewing recovery suspected it, and a model testing storage reproduced it with a slow ENOSPC. Every later start lacked a part of its log.

`commit_changes` set the snapshot in memory before the write. The archiver was waiting for that lock, and took the unwritten snapshot for a durable
one.

The manifest in memory now changes only after the write. That alone would have let a later compaction write the new runs beside the old snapshot, so
the failure is recorded under the same lock and stops all later writes of the manifest.

Test: `keeps_the_durable_snapshot_after_a_failed_manifest_write`.
