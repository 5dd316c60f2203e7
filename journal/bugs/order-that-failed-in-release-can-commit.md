# An order that failed in 0.2.0 can commit until its proposer runs this version

Status: open

**Found.** A model reading [the fix for failed freezes](failed-freeze-commits-later.md).

**Cause.** Release 0.2.0 showed an order as failed after a full freeze list or an unregistered court key. Its five approvals stay valid
until its deadline. The proposer revokes it when it starts this version. Before that, a console that missed the refusal can submit it.
All consoles then show it as committed.

**Decision.** Only the proposer can revoke, or one bank could veto any order. The ledger has no record of the refusal, so the late console cannot
tell this order from any other with five approvals. Reopening it at the other banks would commit every such order, although officers were
told that it had failed, and may have entered and lifted a replacement since.

**Test**, expected to fail. `known_issue_commits_no_order_that_failed_in_release_while_its_proposer_is_down` (tests/console/order_decisions.rs).
