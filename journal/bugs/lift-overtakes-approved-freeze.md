# A console could submit a lift before a freeze that was approved with it

Status: fixed

A model reading the console found that each approved order is submitted by its own job, so a small lift could reach the ledger
before a large freeze of the same account. Rule version 3 orders only what has reached the ledger.

A request now signs its lifts last. A console submits a lift only when every approved freeze that shares an account with it is
queued or committed. The cost: a lift waits while the freeze list has no capacity for such a freeze, until that freeze commits,
expires or is withdrawn. A faulty bank can still submit a lift that has five approvals first, so banks should approve it after the
new freeze is in force.

Test: `submits_a_lift_after_a_freeze_that_was_approved_with_it` (tests/console/order_decisions.rs).
The faulty bank's submission is open, because the ledger does not know an order before it is submitted, and a lift does not name the freezes
that must precede it. `known_issue_keeps_an_account_frozen_if_an_unfreeze_is_submitted_before_an_approved_freeze` (septet-store) shows it,
and is expected to fail.
