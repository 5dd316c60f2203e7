# A cut-off bank called valid targets invalid

Status: fixed

A model testing partitions entered an order at a bank whose validator was cut off. A newer account and payment were reported as
invalid rows, with the advice to exclude them.

Intake took absence from the bank's own ledger as final. It now has five validators confirm that this ledger is current, and looks
again, before it reports a target, a court key or a freeze as absent. Without that confirmation it fails with `unavailable`. A
list whose targets are all present still needs no quorum. The cost: a list with an absent target is looked up twice.

Test: `calls_no_target_invalid_while_its_ledger_may_be_behind` (tests/console/order_decisions.rs).

A review that finds unregistered accounts needs the same confirmation, and reports a ledger error without it.
