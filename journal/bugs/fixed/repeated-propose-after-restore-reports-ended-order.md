# A repeated proposal called a recovered order ended

Status: fixed

A model testing restores repeated `order propose` for a recovered, pending order, and was told that it had ended.

Only a new draft got the hash that identifies a repetition. Every stored proposal of the bank now gets it.

Test: `recovers_orders_without_retracted_reviews_or_late_approval_times` (tests/console/order_decisions.rs).
