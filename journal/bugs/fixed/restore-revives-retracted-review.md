# A restore revived a retracted review

Status: fixed

A model testing the consoles restored a backup from between a maker's review and that maker's rejection. The checker alone then
gave the bank's approval.

Only `reject_order` cleared the review. Now a detected restore clears the reviews of all undecided orders, which also covers a
rejection that is not recovered yet, and a recovered rejection clears its order's review. The cost: after a restore, makers review
waiting orders and drafts again.

Test: `recovers_orders_without_retracted_reviews_or_late_approval_times` (tests/console/order_decisions.rs).
