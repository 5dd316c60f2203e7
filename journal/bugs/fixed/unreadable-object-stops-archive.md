# One unreadable object stopped all archiving and repairs

Status: fixed

A model testing the archive made an S3 server answer 500 for the newest segment, as SeaweedFS did after it lost a volume. The validator never rewrote
that object or any other, and archived nothing more.

**Cause.** Every write first reads the newest segment, to tell the archive from an empty mount point, and failed with that read. An unreadable
proof or snapshot header was taken for an outage in the same way.

**Fix.** If the probe object is readable, a failed read of the newest segment no longer prevents writes: an empty mount point would answer that it is
missing. An unreadable proof is written again. An object of a snapshot counts as lost if it fails before and after a read of the probe. A timeout
never counts, since [a complete copy](../../../crates/bank/septet-store/README.md#snapshots-in-the-archive) could then be overwritten.

**Tests.** `rewrites_segments_and_proofs_whose_reads_fail` and `replaces_a_copy_of_which_any_object_is_lost_or_altered`. Both failed without the fix.
