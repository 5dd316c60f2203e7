# An order with a court key failed during the upgrade

Status: fixed

A model testing the upgrade gave an order its fifth approval after the activation of rule version 2 and before the registration of
its court key. It failed for good.

The cause and the fix are those of [a failed freeze](failed-freeze-commits-later.md): the order now waits, and commits once the
key is registered.

Test: `commits_or_withdraws_an_order_after_a_temporary_refusal` (tests/console/order_decisions.rs).
