# Removing a void approval erased a rejection and kept a retracted review

Status: fixed

A model testing court orders had a bank approve a freeze, take a backup, replace its approval key and reject the freeze. After a restore
the rejection was gone, and a checker approved alone. A console whose validator was behind lost such a rejection too.

Removing a void approval also removed the bank's rejection, on the assumption that it was the older statement. A restore kept the
review, because the order still looked approved.

The removal now keeps the rejection, and clears a review that the audit log dates before the last restore. The cost: a bank that
rejected, approved and then replaced its key shows its rejection again until it approves again.

Tests: `clears_a_restored_review_whose_approval_is_void` and `keeps_a_rejection_that_arrives_before_a_void_approval_is_removed`
(tests/console/order_decisions.rs).
