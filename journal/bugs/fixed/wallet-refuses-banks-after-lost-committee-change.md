# A wallet that knows a lost committee change refuses the banks

Status: fixed

- **Found by:** a model checking the limits of [the recovery from lost blocks](wallet-keeps-state-of-lost-blocks.md).
- **Symptom:** Five banks replaced a key, lost their disks, and restarted from copies that predate the change. A wallet that had synced after the change then failed with `unavailable`, because "the checkpoint at height 48 is not part of committee epoch 0".
- **Cause:** The wallet keeps the change in its `network.json`, and refuses every later checkpoint of the epoch that it ended.
- **Fix:** The restart is a [link of the chain](../../restart-links.md). It replaces the lost change if it is later, and if three of its seven signers still have their keys, which a thief of former keys cannot achieve.
- **Test:** `tests/cases/wallet_refuses_banks_after_lost_committee_change.sh`.
