# An old copy kept a paid refund as failed with `id_conflict`

Status: fixed

**Found** by a model testing the fixes. The first attempt had a paid payee request, and the newer copy had paid the second.

**Cause.** Every failure with that code was taken for a conflict with the id's own payment.

**Fix.** Only the failure that names that payment is kept.

**Test.** `attributes_a_later_refund_to_its_own_id_and_sale`.
