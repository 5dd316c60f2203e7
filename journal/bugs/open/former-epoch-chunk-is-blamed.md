# A validator blames an honest bank for a chunk of the epoch that has just ended

Status: open

- **Found by:** seed 617 of the simulation, in the run for rule version 5. The validator's code is that of 0.4.0.
- **Symptom:** A bank that catches up across a committee change logs that an honest peer's chunk is invalid, and counts a violation. It then asks other peers. Nothing reaches the ledger.
- **Cause:** A chunk that was certified in the previous epoch fails with `FormerEpoch` once the receiver has learned the change. `record_import` excuses a certificate's error only while the validator does not vote.
- **Lead:** Ignore the peer without a report after `FormerEpoch`, as `peers.rs` does for certificates. Found too late for a review and a full run of the tests.
- **Test:** `known_issue_blames_no_bank_for_a_chunk_of_a_former_epoch`.
