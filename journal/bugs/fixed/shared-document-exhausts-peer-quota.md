# Orders with one document used up the quota

Status: fixed

A model testing bulk orders published 130 freezes with one document of 32 MiB. Its peers charged 4 GiB, and read nothing more from
that bank for the day.

Each order downloaded and charged its document again. A document that a published order already has is now neither downloaded nor
charged. A draft's document does not count, because the missing request would reveal it.

Test: `gets_orders_that_their_connected_approver_has_lost` (tests/console/order_decisions.rs).
