# A bank lost its rejection after a console key replacement and a restore

Status: fixed

**Found.** A model testing the upgrade rejected an order, stopped the console, replaced its key and restored an earlier backup. The bank showed no
decision, while the others showed its rejection.

**Cause.** A relayed statement counted only under its author's current key, and the console had never served its feed under that key.

**Fix.** A rejection or withdrawal under a former key of the same operator counts once three relays have served it. A stolen key and two faulty banks
cannot add one after the replacement.

**Test.** `recovers_a_rejection_that_only_a_replaced_console_key_has_signed` (tests/console/order_decisions.rs).
