# A frozen shop reissued the tag of the wallet's unpaid invoice

Status: fixed

**Found** by a model testing the shop. The history showed a sale's payment under the tag of an unpaid `wallet request`.

**Cause.** A frozen shop reserved every unrecorded index, and the reservation deleted the wallet's own request with that index.

**Fix.** A reservation skips the indexes in `issued_requests`. Versions up to 0.2.0 did not store their requests, so those
count as another copy's, as they do after a restore. That [remains open](frozen-shop-repeats-tag-from-before-restore.md).

**Cost.** Each unrecorded request of the wallet leaves a frozen shop one fewer of its 64.

**Test.** `frozen_shop_skips_the_tags_of_its_wallet`.
