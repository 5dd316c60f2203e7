# An upgraded shop did not attribute payments to its requests of 0.3.0

Status: fixed

**Found** by a model testing the upgrade. A request stayed `open` if a `sync` found its payment before the first `serve`, and a second payment of a paid request had no `request_id`, so it could not be refunded.

**Cause.** A payer of 0.3.0 does not name the request, so the wallet reports the output's own tag unless it has stored that request. The shop then matches by the public tag, which earlier requests lacked.

**Fix.** The conversion computes it, in a column that allows duplicates, since two earlier requests can share a secret. The amount, the memo or the fingerprint chooses between those. A payment that 0.4.0 has already stored without its request stays so, because its row has no tag.

**Test.** The conversion test in `records/tests/mod.rs`. The cases are `upgraded_shop_leaves_paid_request_open.sh` and `upgraded_shop_cannot_refund_second_payment.sh`.
