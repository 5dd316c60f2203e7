# A row that counted as paid earlier was paid again

Status: fixed

**Found** by a model testing the wallet. A request was paid singly and then listed in a batch. With a reissued request, the same
batch paid the row.

**Cause.** The row matched by its request, and nothing kept its name.

**Fix.** The wallet keeps the name as an alias, and records it in a payment to itself, so that restores and old copies have it.
Cost: one payment for each alias. The reverse alias, from an unpaid replacement request to a paid name, was rejected: after a run
with last month's `--id` by mistake, none of this month's requests could be paid.

**Test.** `keeps_the_id_of_a_request_that_was_paid_earlier`.
