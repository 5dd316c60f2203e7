# Withdrawing a committed order had the wrong code

Status: fixed

A model testing the commands got `conflict` where the API documents `ledger_rejected`. The check for closed orders came first. A
committed or queued order now gives the documented code.

Test: `recovers_orders_without_retracted_reviews_or_late_approval_times` (tests/console/order_decisions.rs).
