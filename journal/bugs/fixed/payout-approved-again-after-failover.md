# A resumed console pays a withdrawal that its standby paid

Status: fixed

**Found.** A model testing the console's records suspended a console, approved its waiting payout on a restored standby, resumed
it, and was told to pay again. A copy that was put over a crashed console's files had the same effect.

**Cause.** Only the maker's claim was looked up on the ledger. The ledger answers a repeated note with the first one's
certificate, so the second console took that for its own.

**Fix.** An approval and a rejection look the payout up on a current ledger first. That cannot help a payout that both consoles
hold as open, since they share its note. A restored console therefore anchors at once, a `not_sent` finding anchors before it
tells anyone to pay, and every completion checks the newest anchor. A foreign one makes all open payouts uncertain. Each
completion costs a few more queries. Rule version 1 has no anchors, and [notes a settlement](standby-settlement-leaves-no-trace-under-rule-version-1.md) instead.

**Test.** `repeats_nothing_that_standby_console_did`.
