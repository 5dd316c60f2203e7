# A restored store never regained its archived history

Status: fixed

Found by a model testing the archive and the store, on running banks. The documented procedure for a lost disk restores a store
whose default archive is gone. The validator took that for an unmounted volume. Even with the probe object, only segments that
somebody read were fetched before the scan, and reports made during the outage were dropped.

A store that has neither a consensus log nor the default archive's directory now requests a refill. The missing directory alone is
not enough, since an operator may have moved it. A refill looks up every segment, survives a restart through the probe's text, and
keeps the validator from being ready. A report is queued again if the storage fails, and reports of archived segments no longer
displace local ones.

Tests: `serves_and_repairs_archived_history_and_pays_without_an_archive`,
`refills_a_lost_or_outdated_archive_without_reads_and_across_a_restart` and `repairs_damage_that_was_reported_during_an_outage`.
