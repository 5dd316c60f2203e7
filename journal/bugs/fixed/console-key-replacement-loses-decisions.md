# A restore after a console-key replacement lost decisions

Status: fixed

A model testing restores replaced a console key and then restored an older backup. The bank's rejection and withdrawal did not
return.

Peers relayed them under the former key, which no console accepts. Accepting it would let a thief forge decisions. A peer now
stores the key with its cursor, reads the feed again after a change, and relays the new signatures. Withdrawals are also read from
the ledger. The cost is one more pass over the feed for each replacement.

A model reading this file reported that a rejection is still lost if the database is lost before the peers have read the feed under the
new key. That was already fixed: a console accepts a statement under a former key once three relays have served it
(`recovers_a_rejection_that_only_a_replaced_console_key_has_signed`). Fewer could be two faulty banks with the stolen key.

Test: `recovers_decisions_from_before_a_console_key_replacement_and_before_relays` (tests/console/order_decisions.rs).
