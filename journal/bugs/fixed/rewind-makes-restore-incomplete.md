# A late sync made a complete restore incomplete

Status: fixed

- **Found by:** a model reading [the recovery from lost blocks](wallet-keeps-state-of-lost-blocks.md), which caused it. It was not run on a cluster.
- **Symptom:** On a ledger of over 65,536 notes, a wallet that was restored with a scan would report `is_restore_complete: false` after a sync that followed more than 8,192 new notes.
- **Cause:** That sync moves `scanned_note_count` back below `restored_note_count`, and has too many outputs to scan.
- **Fix:** If the restore's scan was complete, `restored_note_count` moves back with it.
- **Limits:** The notes to scan again still count toward `unscanned_count` and `--max-scan-count`, so a limit that is close to the number of new outputs can skip the scan. The sync reports that.
- **Test:** None. The rewind was deleted when [restarts became links](../../restart-links.md).
