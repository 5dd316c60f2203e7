# A wallet that synced lost blocks before its upgrade may not notice them

Status: open

- **Found by:** a model testing [the recovery from lost blocks](../fixed/wallet-keeps-state-of-lost-blocks.md).
- **Symptom:** Two wallets of 0.2.0 synced blocks that a restart then lost, and were upgraded. One sync failed with "the ledger does not advance". The other, after the ledger had grown, missed a paid request.
- **Cause:** A converted file has an empty `searched_prefix`, so its first sync compared nothing.
- **Attempt:** That sync now takes the end of the previous one from `synced_note_count` and `synced_time_ms`. It fails with `lost_blocks` if a later anchor has fewer notes, and selects that frontier's row in the private read that it already made. Both wallets above recover, and banks see the same requests as before.
- **Now:** Those comparisons are deleted. A [restart is a link of the chain](../../restart-links.md), and a file of version 0.3.0 is converted to the position of its newest checkpoint, so the loss of that block by a later restart is recognized exactly. An older file has only a height, which is compared in the same way.
- **What remains:** A restart under version 0.3.0 or earlier has no link. A wallet that saw blocks which it lost, and that has not synced since, notices only if certified tree nodes contradict its own.
- **Why no fix exists:** The loss needs five lost disks, which is beyond two faulty banks, and the ledger has no record of it. Restoring every converted wallet would show banks the payments of all of them, to cover a loss that the operators know of and can announce.
- **Workaround:** Restore the wallet from its seed phrase.
- **Test:** `recognizes_a_lost_block_that_a_converted_file_has_seen` for restarts with a link. The case `wallet_misses_loss_without_link` is expected to fail: its payee has 0.00 of 3.00.
