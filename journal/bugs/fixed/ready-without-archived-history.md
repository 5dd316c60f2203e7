# A restored validator was ready although its archive was lost

Status: fixed

A model testing the archive restored a store whose archive, in `directory` or a bucket, was gone too. The validator was ready, and answered 503 for every
archived payment. Readiness is the signal for replacing the next bank's disk, so this reopened [the loss of history](rolling-disk-replacement-loses-history.md).

**Cause.** Readiness knew only of a gap and of a refill that this process had seen. A lost archive looks like an unmounted one.

**Fix.** A store without a consensus log, in a refill, or [after `recovery rejoin`](restored-disk-ready-without-archive.md) gets the file `archive-unconfirmed`, and is not ready until the archive has its segments.
Failing `/ready` in every outage was rejected, because an outage must stop nothing but reads of the archive.

**Tests.** `tests/cases/ready_without_archived_history.sh`, which failed without the fix, and `refills_a_lost_or_outdated_archive_without_reads_and_across_a_restart`.
