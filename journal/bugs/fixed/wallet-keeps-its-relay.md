# A wallet kept one relay for all its syncs and payments

Status: fixed

A model testing privacy saw 20 of 20 payments reach the banks through the relay of the previous sync (`payments_use_relay_of_previous_sync`). Banks and hosts see the relay, so every anonymity set was divided by the number of relays.

The wallet saved the order of the relays. It now saves only those that have failed within ten minutes, and draws an order at the start of each sync and for each operation. A late response through the previous relay no longer changes it.

In a long-running process, a new draw often costs a new connection. A wallet that is used rarely meets a dead relay in every second command instead of once, which costs a refused connection or one hedge delay. In time, every relay sees the
wallet's address. The test is `draws_a_relay_that_does_not_depend_on_earlier_requests`.
