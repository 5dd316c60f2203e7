# A batch completed another payment without its receipt

Status: fixed

**Found** by a model testing the fixes. The payee of a pending payment to a bare address found nothing.

**Cause.** Each command decided by itself which receipts were due.

**Fix.** The wallet file lists them until `pay` or `sync` has written and named them.

**Test.** `writes_the_receipt_that_a_delayed_payment_needs`.
