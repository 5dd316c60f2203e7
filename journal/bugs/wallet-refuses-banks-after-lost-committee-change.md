# A wallet that knows a lost committee change refuses the banks

Status: open

- **Found by:** a model checking the limits of [the recovery from lost blocks](wallet-keeps-state-of-lost-blocks.md).
- **Symptom:** Five banks replaced a key, lost their disks, and restarted from copies that predate the change. A wallet that had synced after the change then failed with `unavailable`, because "the checkpoint at height 48 is not part of committee epoch 0".
- **Cause:** The wallet keeps the change in its `network.json`, and refuses every later checkpoint of the epoch that it ended.
- **Why it is open:** No fix was attempted. The restarted banks sign with the keys of the ended epoch, so the wallet cannot tell them from a thief of those keys. Dropping the change would end [that protection](../../docs/protocol/committees.md#wallets).
- **Workaround:** Replace the wallet's `network.json` with one from the restarted banks, and sync. The test checks that too.
- **Test:** `tests/cases/wallet_refuses_banks_after_lost_committee_change.sh`, which is expected to fail.
