# A successor read its predecessor's results

Status: fixed

A model testing the replacement of a bank read an earlier reveal as the new operator, without a new order.

Recipients were compared by number. Custodians now refuse a bank whose seven keys were all replaced at once after the order, which
only a successor does, and its console says so. A bank that replaces some keys keeps its results. The cost: an institution that
succeeds itself after a theft needs new orders too.

Test: `gives_a_successor_neither_the_results_nor_the_decisions_of_its_predecessor` (tests/console/order_decisions.rs).
