# The report accused a successor of its predecessor's shares

Status: fixed

A model testing the replacement of a cheating bank found the new operator's name in the report's accusation.

All names came from the current committee. Decisions, the proposer and the recipients now have their names at the order's commit,
and a blame has the name at its own entry. The report also no longer says that evidence "is being entered", which stayed there
after the ledger had refused it.

Test: `gives_a_successor_neither_the_results_nor_the_decisions_of_its_predecessor` (tests/console/order_decisions.rs).

The consortium page had the same mistake, and now counts only the blames of a bank's current operator.
