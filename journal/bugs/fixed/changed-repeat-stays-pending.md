# Repeating a pending id with other terms reported `pending` forever

Status: fixed

**Found** by a model testing the wallet. The command advised repeating it, but contacted no bank, even after the payment had expired.

**Cause.** The conflict was found before the pending payments were submitted, and any error beside a pending payment becomes `pending`.

**Fix.** The wallet first takes the pending payment to its end, as any other payment would. The result is `id_conflict` if it commits, and a payment with the new terms if it has expired.
A batch then derives its ids again, because a row with a replaced payee had taken the pending one.

**Test.** `completes_a_pending_payment_before_refusing_other_terms` and `pays_a_replaced_payee_once_after_the_pending_row_has_expired`.
Without the fix, `refuses_a_changed_paid_row_that_followed_an_unpaid_one` got `pending`.
