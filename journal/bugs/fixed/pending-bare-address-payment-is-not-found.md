# A delayed payment to a bare address had no receipt

Status: fixed

**Found** by a model testing the wallet. The payment was saved at 48,000 outputs and completed beyond 65,536, where the payee's
sync does not scan.

**Cause.** The size was checked only at planning. A saved payment cannot be refused, since a bank may hold it.

**Fix.** `pay` and `sync` compare the committed position with the limit, write the receipt, and say that the payee needs it.

**Test.** `writes_the_receipt_that_a_delayed_payment_needs`.
