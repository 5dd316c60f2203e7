# An old copy reported one sale's refund as that of another

Status: fixed

**Found** by a model testing the fixes. The till reused a refund's id for another sale, with the same customer and amount.

**Cause.** The comparison of terms omitted the sale.

**Fix.** It includes the sale. Two bytes of the salt mark a payment that names one, since refunds of 0.2.0 do not.

**Test.** `attributes_a_later_refund_to_its_own_id_and_sale`.
