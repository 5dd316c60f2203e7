# A target index under another hashing key was kept

Status: fixed

**Found.** A model reading the [rebuild of that index](missing-hashing-key-credits-reference-again.md) noted that it probes one order. In a test with edited index keys, a search by account then missed an order for good.

**Cause.** The probe took the order with the lowest index key. It did nothing if that order's indexing had been interrupted, and it could hit the current part of an index that 0.2.0 had continued under a new key.

**First attempt.** Probing the oldest and the newest order missed those between them, if 0.2.0 had changed its key and changed it back.

**Fix.** The content database stores an id of the index's hashing key, and another key rebuilds the index. A database of 0.2.0 has no id, so its orders are indexed once more. Its entries stay meanwhile.

**Cost.** One background pass over all target lists after the upgrade, behind which the indexing of new orders can wait. Entries that 0.2.0 made under another key keep their space.

**Test.** `rebuilds_a_target_index_that_has_keys_of_another_hashing_key` (tests/console/order_decisions.rs).
