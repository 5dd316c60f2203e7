# Damage at either end of the consensus log went unnoticed

Status: fixed

- **Found by:** models reading the journal and the commit path.
- **Symptom:** Not seen in a run. A damaged last frame passed as a torn write, so a stalled ledger could get a second vote. A damaged oldest frame was skipped.
- **Cause:** Nothing recorded which frame had been synced, and the first frame could have any offset.
- **Fix:** `consensus-head/` holds the last synced sequence number, and a shorter log becomes incomplete. That also exposes a restored `consensus/` directory. A marker inside the log would share the frame's sector. Frames must be contiguous from offset 0. It costs one unsynced write per sync.
- **Test:** `becomes_incomplete_if_its_last_synced_frame_is_damaged` and `reports_corrupt_oldest_frame`.
