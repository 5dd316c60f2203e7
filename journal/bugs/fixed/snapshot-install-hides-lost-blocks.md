# A snapshot install hid the lost blocks of a restored copy

Status: fixed

- **Found by:** a model testing the all-bank restart.
- **Symptom:** A bank restored a copy that ended with empty blocks which a restart had lost. It installed a snapshot, became ready, reported all six peers as faulty, and never filled its gap.
- **Cause:** An install compares only keys, the readiness check looks above the gap, and the backfill blamed every mismatch on the peer.
- **Fix:** Before an install, the validator halts if three peers serve a block of another time at its store's height. The backfill shares the rule of state transfer, and halts if three banks' chunks do not extend the store before any has.
- **Cost:** One chunk from each peer before an install on a store with blocks, and up to 10 s. If fewer than three peers serve that height then, the bank answers from the certified snapshot until its backfill halts it.
- **Test:** `halts_instead_of_installing_a_snapshot_above_abandoned_blocks` and `halts_with_abandoned_blocks_that_no_peer_can_compare`. Since [restarts are links](../../restart-links.md), the validator halts when it opens such a store.
