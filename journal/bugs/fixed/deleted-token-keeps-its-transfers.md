# Deleting a stolen token does not stop the transfers that it has started

Status: fixed

**Found** by a model reviewing the shop. It was a side effect of [another fix](shop-tokens-affect-transfers.md).

**Symptom.** A token starts a refund while the shop is frozen, or before its first sync. The owner deletes the token, and the shop still pays the refund afterwards. 0.4.0 failed such a transfer with `revoked_token`, although it too paid any transfer whose token it had already checked.

**Cause.** `commit_revocations` confirms the tokens of all pending transfers before it records a revocation, so that a routine replacement of the main token fails none. It does that for a deleted scoped token too.

**Fix.** The check of a transfer's token also fails if this copy has deleted that scoped token. A new main token still stops no transfer.

**Test.** `confirms_a_deletion_only_when_the_ledger_has_it`, which had required the payment, now requires `revoked_token`.
