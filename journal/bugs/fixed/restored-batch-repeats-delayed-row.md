# A restored wallet paid a row beside its delayed payment

Status: fixed

**Found** by a model checking histories of payments. A relay held one payment of a batch, the wallet was restored and ran the
batch again, and the held payment then committed too.

**Cause.** Rows were paid in parallel, and only one payment of a round spent the oldest flagged note. Two copies could fund one
row from disjoint notes. The same held for a backup between two rounds, and for the parallel refunds of a shop.

**Fix.** An outgoing payment is alone in its round and spends every flagged note, after parallel merges if there are more than
two. Any payment of any copy needs a flagged note, so the first one that this copy does not know conflicts with it. Spending only
the oldest note in sequence was considered and rejected: it does not conflict with what versions 0.1.0 and 0.2.0 select.

Cost: a batch takes one round for each row, where 1,000 rows took at most 48 rounds. A shop with a backlog merges its up to 32
flagged notes before a transfer.

**Test.** `pays_no_row_twice_beside_a_delayed_payment`, the planner's `pays_everything_that_the_balance_covers`, and
`matches_a_model_through_random_faults`.
