# Two damaged index runs blocked each other's repair

Status: fixed

Found by a model testing the archive and the store, on running banks. To learn which of the peers' entries belong in a page, the
repair looked them up in the overlapping runs. If one of those was damaged too, the validator stopped, at every start.

An entry is now looked up only in runs whose value range has it. If that page is damaged, the entry belongs to the run with the
narrower range, since runs overlap where a merge spans an install. The entries must still fit the page, or the store is reported
as corrupt.

Test: `repairs_runs_that_overlap_and_are_all_damaged`.
