# A withdrawn order committed after a restore

Status: fixed

A model testing the consoles restored a backup that held a published order as a draft, and withdrew it before the console reached
its peers. The console only discarded the draft, and the other banks committed the order.

The console trusted its own `is_draft`. Now it also revokes a discarded draft on the ledger, unless it has read back its own
statements from all six peers since it started. This needs no detection of the restore. When the lost approval returns, the
withdrawal is published too, and every console checks its open orders for revocations every 10 s. Revoking every draft would be
simpler, but would always show the other banks that a draft existed. The cost: while a peer is down after a start, discarding a
draft needs the ledger and leaves its id there.

Test: `revokes_a_restored_draft_that_was_published` (tests/console/order_decisions.rs).

A maker may discard a draft, so in that window a maker can revoke an order that only a checker could otherwise withdraw.
