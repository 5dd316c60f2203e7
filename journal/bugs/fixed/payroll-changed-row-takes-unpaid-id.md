# A changed paid row was paid again if its payee had an earlier unpaid row

Status: fixed

**Found** by a model testing payrolls. Of a payee's rows of 80 and 50, an interrupted batch had paid the second. The payer replaced both by one of 130, and the payee received 180.

**Cause.** A row that matched no payment took its payee's lowest remaining id, which was that of the unpaid row.

**Fix.** It takes a paid id that no row has matched, if there is one, and so fails with `id_conflict`.

A second model combined 20 rows, of which the last was paid. Its index was beyond those that the batch compares. A payee's unpaid rows now take their ids in the order of payment, so the paid ids have no gap.
Version 0.2.0 paid the largest rows first. After it had paid a few of 60 rows, a row with their sum was paid in full. All 10,000 indexes are now searched for each payee of a payment that it may have made.

**Cost.** Removing a paid row while the same payee has an unpaid one is now an error in either order of the rows. The search takes up to 10,000 hashes for each payee that 0.2.0 or a shop's refund has paid, at least twice in each batch command. With about 610 such payees, a batch of two rows took 3.0 s instead of 0.1 s, which extrapolates to 48 s for 10,000.

**Test.** `refuses_a_changed_paid_row_that_followed_an_unpaid_one`, `refuses_a_row_that_combines_many_rows_with_a_paid_one` and `finds_a_paid_row_after_any_number_of_unpaid_ids`. Each failed without its fix.
