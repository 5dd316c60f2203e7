# An old copy paid a row again after another row was removed

Status: fixed

**Found** by a model testing the fixes. A backup ran a batch without its unpaid first row, and with a new request in the paid
second one.

**Cause.** Rows were matched to payments again only after an `id_conflict`, and the freed id conflicted with nothing.

**Fix.** The wallet asks for the rows' ids again after every restore, before it plans or refuses a payment.

**Test.** `matches_rows_again_after_an_old_copy_finds_their_payments`.
