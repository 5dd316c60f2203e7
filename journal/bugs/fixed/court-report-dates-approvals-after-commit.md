# The report dated approvals after the commit

Status: fixed

A model testing restores found all five approvals of a freeze dated at the restore, after the freeze took effect.

The report printed the time of receipt without a label. Approvals sign no time, so the console knows only an upper bound. It now
prints "by" with the earlier of the receipt and the commit that contains the approval.

Test: `recovers_orders_without_retracted_reviews_or_late_approval_times` (tests/console/order_decisions.rs).
