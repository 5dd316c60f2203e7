# Receipts expired, and a restore hid that

Status: fixed

Found by a model testing restores, and a review of the known issues. After 180 days without a sync, only a scan of the whole ledger found a payment. A restore reported a complete balance without it.

**Cause.** Hosts deleted messages and snapshots by age. A snapshot had no cursor, so it excused any missing message.

**Fix.** Only its owner deletes a message or a snapshot. A snapshot has the cursors, and a page that starts elsewhere is a loss. Since anyone can write to any id, a host whose disk is nearly full still deletes old messages from mailboxes that have no snapshot, and their owner then sees a loss.

**Rejected.** Keeping only the notices would need holes in the chain of cursors, and fails for a payment whose notice was lost. A longer default would not reach the existing `mailbox.toml` files.

**Cost.** A host keeps 3.2 kB for each payment that is never collected, and every snapshot. `snapshot_retention_days` has no effect.

**Tests.** `check_retention` in the host's tests, and `reports_the_messages_that_are_missing_after_the_snapshot_of_another_copy`. They replace the cases `restore_after_absence_omits_payment_silently.sh` and `full_sync_misses_request_paid_during_absence.sh`.
