# An old copy of a shop refunded a sale twice

Status: fixed

**Found** by a model testing the shop. The backup lacked the first refund, and accepted a second under another id.

**Cause.** Only the database knew a refund's sale.

**Fix.** The refund's change record names its sale. The record has no free byte and its id must stay that of version 0.2.0, so
half of the salt is a hash of the sale; 64 bits stay random. The API and the spender both count the wallet's refunds that have no
row.

**Test.** `knows_the_transfers_that_followed_a_backup` and `matches_a_model_through_random_faults`.
