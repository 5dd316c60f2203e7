# An order that failed in 0.2.0 can commit until its proposer runs this version

Status: open

**Found.** A model reading [the fix for failed freezes](../fixed/failed-freeze-commits-later.md).

**Cause.** Release 0.2.0 showed an order as failed after a full freeze list or an unregistered court key. Its five approvals stay valid
until its deadline. The proposer revokes it when it starts this version. Before that, a console that missed the refusal can submit it.
All consoles then show it as committed.

**Decision.** Only the proposer can revoke, or one bank could veto any order. The ledger has no record of the refusal, so the late console cannot
tell this order from any other with five approvals. Reopening it at the other banks would commit every such order, although officers were
told that it had failed, and may have entered and lifted a replacement since.

**Narrowed.** No console submits an order before rule version 3, and a proposer's console revokes such orders while it waits for that activation. Orders that
were withdrawn under version 1 are treated alike. The order can thus commit only through a faulty bank, or if five banks activate version 3 while the proposer's console is down.
A ledger that reached version 3 by the steps of 0.3.0 has no such order, and all of them expire 90 days after the last console of 0.2.0 stopped.

**Why no fix exists within two faulty banks.** Every bank has the five approvals, and released rules accept them. One faulty bank can therefore commit the order at
any time before a new rule is active, whatever that rule says. Waiting for all seven consoles before the activation would let one bank stop all freezes and deposits.
[A new approval domain](../../current-programs-only.md#approvals-from-before-the-upgrade) would only shorten the window, at the cost of every pending order.

**Tests.** `revokes_withdrawn_and_failed_orders_of_earlier_releases_before_any_console_serves` (tests/console/rule_versions.rs), and, expected to fail,
`known_issue_commits_no_order_that_failed_in_release_while_its_proposer_is_down` (tests/console/order_decisions.rs).
