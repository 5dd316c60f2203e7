# A new wallet reported the whole ledger as a gap

Status: fixed. It was a regression of [covered positions](../../mailbox-coverage.md), and no release had it.

Found by a model reviewing that change. A wallet was created with a `network.json` from before the removal of its two hosts. It reported every output as unscanned, until a scan of the whole ledger.

**Cause.** The removal of an unread host counted as a loss from position 0, even if it preceded the account.

**Fix.** A new wallet records its time of creation, and forgets the unread hosts that an earlier directory omits. If the directory changes again before the first sync, the gap remains, because a directory does not name its predecessors.

**Tests.** `reports_a_gap_for_removed_hosts_only_if_the_account_is_older`, which replaces the slow case `new_wallet_with_removed_hosts_has_no_gap.sh`.
