# A wallet that has synced lost blocks misses new payments

Status: fixed

- **Found by:** a model testing the all-bank restart.
- **Symptom:** After five lost disks, a restart lost two payments. A third wallet had synced their blocks, and then showed 0.00 instead of 7.00 for two new payments, or 3.00 after `sync --full`. The payer of the lost ones had a wrong balance and could not pay. A shop kept lost sales and withdrawals as `paid`.
- **Cause:** A wallet checked only that the height and the note count do not fall. It kept its notes and search positions of the lost chain.
- **Fix:** The wallet [detects the loss](../../../docs/protocol/wallets.md#lost-blocks) from three banks' checkpoints or from its tree nodes, and then fails with `lost_blocks`. `sync` restores it in place, spends the inputs of its lost payments, and lists what was lost. A shop exits, and its next start after that sync deletes the lost payments and fails the lost transfers.
- **Rejected:** Checkpoints do not name the restart's epoch, and a committee change after it is optional. Reading the last synced note would show banks the time of that sync. A context read in every sync exceeded the byte budget of a sync that finds one payment. Rejecting one bank's conflicting claim before its certificate is verified would let it probe for that time.
- **Cost:** One more read in each sync on a ledger that has grown: a round trip and at most about 11 kB. The published load figures predate it. A sync after more than 8,192 new notes searches up to 1,023 notes again, and more after 9 hours at full load. A shop writes one more row with each batch of sales.
- **Limits:** A command that reads no checkpoint, such as `balance` or the repetition of a paid batch, answers from the wallet file until another command has detected the loss. The recovery finds what a restore from the seed finds, and the unspent notes. If the lost blocks changed the committee, the wallet [refuses the banks](wallet-refuses-banks-after-lost-committee-change.md). One that saw them [before its upgrade](upgraded-wallet-keeps-state-of-lost-blocks.md) notices the loss in its first sync.
- **Test:** `tests/cases/wallet_keeps_state_of_lost_blocks.sh`, `tests/cases/shop_keeps_state_of_lost_blocks.sh`, and `lost_blocks` in the `wallet` suite.
