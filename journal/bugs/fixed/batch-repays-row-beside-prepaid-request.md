# A row with its own payment took the id of another

Status: fixed

**Found** by a model testing the fixes. The other row, with equal terms and a reissued request, was paid again.

**Cause.** Matching by terms included rows whose own request was paid.

**Fix.** Those rows match only by their request, and take the remaining ids last.

**Test.** `gives_no_paid_id_to_a_row_with_its_own_payment`.
