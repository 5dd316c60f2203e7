# A wallet that synced lost blocks before its upgrade may not notice them

Status: open

- **Found by:** a model testing [the recovery from lost blocks](wallet-keeps-state-of-lost-blocks.md).
- **Symptom:** Two wallets of 0.2.0 synced blocks that a restart then lost, and were upgraded. One sync failed with "the ledger does not advance". The other, after the ledger had grown, missed a paid request.
- **Cause:** A converted file has an empty `searched_prefix`, so its first sync compared nothing.
- **Attempt:** That sync now takes the end of the previous one from `synced_note_count` and `synced_time_ms`. It fails with `lost_blocks` if a later anchor has fewer notes, and selects that frontier's row in the private read that it already made. Both wallets above recover, and banks see the same requests as before.
- **What remains:** By the code, the loss can still go unnoticed if
  - the ledger has gained over 8,192 notes, and the lost ones are all among the last that the row does not cover, which the lookups do not search again;
  - the ledger has at most 32 notes, so that no row is read;
  - the file has lost that frontier: it is from 0.1.0, or a payment has pruned it;
  - the wallet saw the lost blocks only in a payment. Its sync then fails with `unavailable` until the ledger has as many notes again.
- **Why it is open:** Converting the frontier to a `searched_prefix` would close the first two cases. It would also change the reads and the lookup ranges that banks see in every upgraded wallet's first sync, for a fault that needs five lost disks.
- **Workaround:** Restore the wallet from its seed phrase.
- **Test:** `compares_the_last_sync_of_a_converted_file` for the attempt, and `known_issue_converted_file_searches_its_last_notes_again`, which is expected to fail.
