# A restored disk snapshot can vote twice without `recovery rejoin`

Status: open

- **Found by:** a model reading the history.
- **Symptom:** On a stalled ledger, a validator votes from a restored disk if none of the peers that answer shows one of its later votes.
- **Cause:** That disk and those peers are in the same state as after an earlier crash, from which five banks must resume.
- **Fix:** None is possible without state outside the disk, or without waiting for all six peers, which would let one bank stall the ledger. A restore of `consensus/` alone is detected, and so is a restore of the files, by the inode and creation time of `consensus-identity`. A snapshot of the disk or the file system, or a copy that overwrites that file in place, keeps both. The bank counts as one of the two faults.
- **How much remains:** Each peer logs the bank's last three votes, so one honest answer exposes any snapshot that a delivered vote has followed. The votes must have reached none of the honest peers that answer: they were in flight when the bank failed, or those peers were cut off from it. Two certificates of one view share three signers, so a fork then takes two more faulty banks.
- **Considered, and not built:**
  - The hypervisor's generation id. Linux's `vmgenid` driver uses it to reseed the random generator, and the device that we looked at has no attribute with its value. It also describes the machine, so putting back one volume leaves it unchanged.
  - The bank's workers remember the log's last frame. With the default layout they share the disk and the snapshot. On other machines it is exact only if each vote waits for them, which adds a round trip and a sync to every view, and makes a worker's failure stop the validator's votes.
  - Peers record a range of views before the bank votes in it. A bank that has learned the range still lacks its votes in it, so it must abstain there. After a crash of all banks, all would abstain in the current view for ever.
- **Test:** `known_issue_withholds_votes_of_a_restored_log_that_no_peer_contradicts`. `does_not_rely_on_a_consensus_log_that_is_a_copy` covers restored files.
