# A target index under another hashing key was kept

Status: fixed

**Found.** A model reading the [rebuild of that index](missing-hashing-key-credits-reference-again.md) noted that it probes one order. In a test with edited index keys, a search by account then missed an order for good.

**Cause.** The probe took the order with the lowest index key. It did nothing if that order's indexing had been interrupted, and it could hit the current part of an index that 0.2.0 had continued under a new key.

**Fix.** It probes the oldest and the newest order that have targets and are completely indexed.

**Cost.** A start reads two target lists instead of one.

**Limit.** It misses the orders between those two if 0.2.0 changed its key and changed it back, and indexed orders each time. Probing every order would read all target lists at each start.

**Test.** `rebuilds_a_target_index_that_has_keys_of_another_hashing_key` (tests/console/order_decisions.rs).
