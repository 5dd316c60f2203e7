# A replaced request conflicted after two copies had given its row different aliases

Status: fixed

**Found** by a model fixing [an added row's conflict](payroll-added-row-takes-second-alias.md). A batch listed two paid requests of one payee, and an old copy repeated it after sorting.
When the payee then replaced one request, the batch could fail with `id_conflict`. Nothing was paid twice.

**Cause.** Both row ids were aliases of both payments, and an id resolves to only one. No id of the batch then named the second payment.

**Fix.** The batch keeps one id for each payment, and replaces a duplicate with the own id of a payment that only the aliases name. The search for a row whose payee was replaced uses the same ids.

**Cost.** None.

**Test.** `counts_a_replaced_request_as_paid_after_two_copies_gave_aliases`, which failed without the fix.
