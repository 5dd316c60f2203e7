# Banks missed a pending order after its proposer replaced its keys

Status: fixed

**Found.** A model recording requests under faults saw that banks which were down never got an order with two approvals, whose
proposer had replaced its console and approval keys. A model testing the upgrade found that a restored proposer lost such an order too,
and could neither withdraw it nor renew its approval.

**Cause.** A proposal under a replaced console key counted only with [three approvals or the proposer's](voided-approval-blocks-order.md).
A void approval was dropped, so an order without another one was not even requested.

**Fix.** Such a proposal also counts if its proposer serves it, over a link that its current key authenticates, or if three consoles
do, one of which is honest and has verified it. A void approval of an unknown order starts a download, charged to the console that sent it.

**Tests** (tests/console/order_decisions.rs). `gets_an_order_with_one_approval_from_a_proposer_that_replaced_its_keys` and
`recovers_own_pending_orders_after_a_key_replacement_and_a_restore`.
