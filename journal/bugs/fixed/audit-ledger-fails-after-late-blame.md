# The audit rejected a genuine ledger

Status: fixed

A model testing the audit let the ledger record a blame as `invalid_evidence`. Every later `audit ledger` failed at that block.

The executor and the audit each had their own list of recorded rejections. Both now use `Rejection::is_recorded`. A rerun with the
same work directory had passed because the block was genuine: any other rejected operation changes the history root, which the
audit compares with the certified one.

Test: `gives_a_successor_neither_the_results_nor_the_decisions_of_its_predecessor` (tests/console/order_decisions.rs), which
audits a ledger with a false blame.
