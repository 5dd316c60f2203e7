# `receive` called a payment restorable after its merge was rejected

Status: fixed

**Found** by a model testing the wallet. An old copy imported a receipt, and a seed restore then lacked the money.

**Cause.** The restore that the rejection started dropped the merge, which counted as success.

**Fix.** `merge_note` repeats the merge until the note is spent, at most three times.

**Test.** `records_a_receipt_that_an_old_copy_imports`.
