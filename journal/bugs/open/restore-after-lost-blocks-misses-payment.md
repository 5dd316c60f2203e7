# A restore after lost blocks lacks a payment that the ledger has kept

Status: open

- **Found by:** a model testing restarts after five lost disks.
- **Symptom:** The restart loses the operation that absorbed a note. A wallet that is restored from its seed, or from an older copy, before its next sync has 0.00 instead of 30.00, with no warning. Only `sync --scan` finds the money.
- **Cause:** A snapshot names only unabsorbed notes, the hosts have deleted the receipt, and `merge_snapshot` takes a snapshot from a lost block as complete.
- **Evidence:** Seen in 2 of 2 runs on 0.4.0. No fix has been tried.
- **Lead:** Store the newest verified position in the snapshot, and report a gap if a restart has not kept it.
- **Test:** `tests/cases/restore_after_lost_blocks_misses_kept_payment.sh`, expected to fail.
