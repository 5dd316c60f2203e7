# A wallet that synced lost blocks before its upgrade may not notice them

Status: fixed

- **Found by:** a model testing [the recovery from lost blocks](wallet-keeps-state-of-lost-blocks.md).
- **Symptom:** Two wallets of 0.2.0 synced blocks that a restart then lost, and were upgraded. One sync failed with "the ledger does not advance". The other, after the ledger had grown, missed a paid request.
- **Cause:** A converted file has an empty `searched_prefix`, so its first sync compared nothing.
- **Attempt:** That sync now takes the end of the previous one from `synced_note_count` and `synced_time_ms`. It fails with `lost_blocks` if a later anchor has fewer notes, and selects that frontier's row in the private read that it already made. Both wallets above recover, and banks see the same requests as before.
- **Second attempt:** A [restart became a link of the chain](../../restart-links.md), and those comparisons were deleted. A restart under 0.3.0 or earlier has no link, so its loss went unnoticed again.
- **Fix:** The [importer](../../wallet-importer.md#lost-blocks-without-a-record) compares every converted file with the ledger by one private read, and restores from the seed only if they differ.
- **Test:** `migrates_wallets_after_lost_blocks_and_beside_earlier_payers` has three wallet files that the released 0.3.0 wrote on a fork of the archived ledger. It replaces the case
  `wallet_misses_loss_without_link`, which made its wallet with the current version.
