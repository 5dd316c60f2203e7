# The feed skipped a payment after a restore

Status: fixed

**Found** by a model testing the shop. An invoice's payment was listed before the till's cursor, although it followed it on the
ledger.

**Cause.** The feed had the order of discovery, and the monitor found the payments of known requests first.

**Fix.** The monitor starts after the wallet's first sync and watches the same requests, and the wallet's payments are stored only
after a whole sync. Both thus store a prefix of the ledger's order. Refusing a cursor that this database has never served was
rejected, because a second reader defeats it. A payment to the bare address is still listed when it is found.

Cost: the monitor also looks up paid and expired requests for 48 hours.

**Test.** `continues_the_feed_after_a_backup_is_restored` and `matches_a_model_through_random_faults`.
