# A restored shop paid a refund that it had reported as failed

Status: fixed

**Found** by a model testing the shop.

**Symptom.** The copy had the refund as pending. The till had refunded the customer under another id after the failure, and the copy paid the first refund without any call.

**Cause.** A failure was stored only in `shop.sqlite`.

**Fix.** A transfer stays `pending` until the ledger has a marker of its failure, and every copy looks for that marker before it pays. The marker has a nonce of the `PUT`, so a new `PUT` of the id is paid. The shop first revokes the attempts of a lost copy. An `id_conflict` needs no marker, since every copy finds it on the ledger.

**Rejected.** Failing the pending transfers of an old copy. A crash looks like a copy, and a failure that no operation has followed leaves no sign, although the till may have refunded in cash.

**Cost.** One proof for each failure, which delays its report. The schema version is 4. Failures that 0.4.0 has reported have no marker.

**Test.** `pays_no_failed_transfer_from_an_old_copy` failed before the fix. The case is `restored_shop_pays_refund_that_had_failed.sh`.
