# Review of covered positions

A model that had not written [the change](mailbox-coverage.md) read the wallet's mail and delivery, its sync, the core's snapshots and notices, and the host's quota and retention. This is no audit.

**Found.** [A restore trusted the snapshot at its former hosts](bugs/fixed/restore-trusts-snapshot-at-former-hosts.md), [a new wallet had a false gap](bugs/fixed/new-wallet-has-gap-at-removed-hosts.md), and [two kinds of loss ended too early](bugs/fixed/loss-ends-too-early.md).
The model of mailboxes had never combined a changed directory with a second loss, and now does.

**Held.** One run on a ledger with 100,000 preloaded wallets, with scans disabled, had the right balance and no gap at each step: new wallets with hosts of 0.4.0, the upgrade, two added hosts, a payer and a backup of 0.4.0,
one and both hosts paused, the removal of the former hosts, and three restores. No shop, full host or long absence was run.

**Changed tests.** Those of retention, of the quota and of a full mailbox are as strict for the new rules. `notices_a_gap_while_it_listens` gained a deposit, because a gap now needs an unscanned output.

**Not fixed.** The model's tests run 2,000 seeds each. With 20,000:

| Mode | Failing seeds | Those that were read |
|---|--:|---|
| One loss, changing directory | 3, and 11 before the fixes | A false gap in an old or restored copy, after one host was removed and another was unreachable |
| Many losses, fixed hosts | 12, as before | A restored copy misses a payment after five or more losses of disks |
| Many losses, changing directory | 2 | An old copy's gap starts too late |

Only read:

- A payer offers a receipt to one of its own hosts in one sync only, even if that write times out. With two hosts in the directory, every host is its own.
- A restored shop can read an empty mailbox before the snapshot at another host, and then drops that snapshot's gaps from dropped notices.
- A listener keeps polling a finished host for up to ten minutes, and merges its old snapshot again.
- After an upgrade or a restore, a failing host that never had the mailbox sets `has_unread_mailbox` until it answers or is removed.
