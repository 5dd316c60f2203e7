# An old copy credited a refund of 0.2.0 to the wrong sale, and refunded the right one again

Status: fixed

**Found** by a model reading the shop, and reproduced with the programs of 0.2.0. A refund failed, the directory was copied, and the till reused the id for another sale.
With the copy put back, this version reported the first sale's refund as `paid`, and refunded the second sale again: 20.00 for a sale of 10.00.

**Cause.** A failed refund may be repeated with any terms, so it took those of any payment of its id. A payment of 0.2.0 names no sale, and kept the row's.

**Fix.** Such a payment completes a failed refund only if it has the same payee request and amount. Otherwise the refund fails with `id_conflict`, and the payment counts as
a possible refund of every sale that it fits, until the till repeats its `PUT`.

**Limit.** The ledger does not have the sale, so the shop believes a row that names the payment's id, request and amount, or a pending one with its id, account and amount.

**Test.** `attributes_a_payment_without_a_sale_only_to_an_equal_failed_refund`, which failed without the fix.
