# A balance order that cited a signed batch blocked that batch for good

- **Found by:** a model testing court orders.
- **Symptom:** all seven banks refused the batch with "order X already executes this signed batch", although nothing was seized.
- **Cause:** the check for a second execution selected every order with the same document, of any kind.
- **Fix:** the kind is part of [the instruction](../../order-identity.md).
- **Test:** `keeps_a_queued_batch_approved_after_its_approvers_replace_their_keys`, in which a freeze cites the batch. The original case is `balance_order_blocks_signed_seizure_batch.sh`.
