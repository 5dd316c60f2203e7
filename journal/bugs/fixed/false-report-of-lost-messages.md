# Restored and upgraded wallets reported lost messages

Status: fixed

Found by models testing the upgrade and restores. A wallet of 0.3.0, or a seed that was restored before its first sync, warned until a scan of the whole ledger.

**Cause.** Every restore expected a snapshot.

**Fix.** A restore expects one only if it finds that another copy has opened the account.

**Cost.** A wallet that already has the warning keeps it, because its records do not name the cause.

**Tests.** `requires_a_snapshot_of_the_other_host_after_a_restore_from_an_empty_mailbox` and `restores_an_unused_seed_without_a_gap`, for the cases `upgraded_wallet_reports_lost_mailbox_messages.sh` and `restore_before_first_sync_reports_lost_messages.sh`.
