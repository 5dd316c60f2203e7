# A console missed the orders of a recovering approver

Status: fixed

A model testing restores started two restored consoles together. One received 8 of the other's 20 orders, and logged that honest
bank as faulty.

A recovering console publishes its approval before it has the order again, and its `NotFound` ended the download. The reader now
asks all consoles, and retries until one has the order or all six answer that they lack it.

Test: `gets_orders_that_their_connected_approver_has_lost` (tests/console/order_decisions.rs).
