# A changed paid row was paid again if its payee had an earlier unpaid row

Status: fixed

**Found** by a model testing payrolls. Of a payee's rows of 80 and 50, an interrupted batch had paid the second. The payer replaced both by one of 130, and the payee received 180.

**Cause.** A row that matched no payment took its payee's lowest remaining id, which was that of the unpaid row.

**Fix.** It takes a paid id that no row has matched, if there is one, and so fails with `id_conflict`.

A second model combined 20 rows, of which the last was paid. Its index was beyond those that the batch compares. A payee's unpaid rows now take their ids in the order of payment, so the paid ids have no gap.
In a batch that 0.2.0 started, a gap of over 16 beyond the payee's remaining rows still hides a payment.

**Cost.** Removing a paid row while the same payee has an unpaid one is now an error in either order of the rows.

**Test.** `refuses_a_changed_paid_row_that_followed_an_unpaid_one`, which failed without the fix, and `refuses_a_row_that_combines_many_rows_with_a_paid_one`.
