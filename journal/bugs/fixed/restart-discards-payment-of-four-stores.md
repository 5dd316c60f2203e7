# A restart discarded a payment that four stores held

Status: fixed

- **Found by:** a model testing the restart from ledger copies.
- **Symptom:** After a power loss, five lost consensus logs and one lost store, an acknowledged payment was gone.
- **Cause:** The saved certificates were older than the payment, and a new one needed five stores with its block.
- **Fix:** During a restart, a bank also signs a checkpoint hash that three banks have signed from their stores. One of them is honest, so the block is final and available.
- **Test:** `keeps_a_payment_that_three_or_four_stores_hold`.
