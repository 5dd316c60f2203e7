# A lift that was entered again after its commit was refused

Status: fixed

**Found.** A model testing the consoles repeated `order propose unfreeze` after the order had committed, and got `conflict` instead of that order.

**Cause.** Intake required an active freeze before it looked for an earlier order with the same content.

**Fix.** Only a new lift needs an active freeze.

**Test.** `returns_a_committed_lift_that_is_entered_again` (tests/console/order_decisions.rs).
