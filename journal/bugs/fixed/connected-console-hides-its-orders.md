# A connected console with an empty disk hid its orders

Status: fixed

A model reading the feeds found that relays were read only while the author was disconnected. An author that had lost its feed, or
withheld it, thus hid its orders from a returning bank.

Relays are now also read at the start and every 30 s. The cost: each statement arrives six times. Known ones are dropped before
their signatures are verified.

Test: `gets_orders_that_their_connected_approver_has_lost` (tests/console/order_decisions.rs).
