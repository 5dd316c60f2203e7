# A sync failed without hosts on a large ledger

Status: fixed

Found by a model testing outages. With both hosts down, no wallet could sync, find a deposit or pay a payroll, and a restarted shop listed nothing.

**Cause.** The scan that replaces the hosts started at the registration, and its failure beyond 65,536 outputs ended the sync.

**Fix.** The scan starts at the last complete read. If that is too far back, the mailboxes count as unread and the sync continues.

**Cost.** None.

**Tests.** `leaves_the_mailboxes_unread_if_no_host_answers_on_a_large_ledger`, which replaces the cases `wallet_without_hosts_cannot_sync_on_large_ledger.sh` and `restarted_shop_lists_and_pays_nothing_without_hosts.sh`.
