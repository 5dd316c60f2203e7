# A restored disk snapshot can vote twice without `recovery rejoin`

Status: open

- **Found by:** a model reading the history.
- **Symptom:** On a stalled ledger, a validator votes from a restored disk if none of the peers that answer shows one of its later votes.
- **Cause:** That disk and those peers are in the same state as after an earlier crash, from which five banks must resume.
- **Fix:** None is possible without state outside the disk, or without waiting for all six peers, which would let one bank stall the ledger. A restore of `consensus/` alone is detected, and so is a restore of the files, by the inode and creation time of `consensus-identity`. A snapshot of the disk or the file system, or a copy that overwrites that file in place, keeps both. The bank counts as one of the two faults.
- **Test:** `known_issue_withholds_votes_of_a_restored_log_that_no_peer_contradicts`. `does_not_rely_on_a_consensus_log_that_is_a_copy` covers restored files.
