# A refund was `paid` by an earlier payment

Status: fixed

**Found** by a model testing the shop. Its payee request had been paid from the command line, or after the backup.

**Cause.** The result was looked up by either key of the id, and the request's key matched.

**Fix.** A transfer is paid only by a payment with its own name. A paid payee request fails it with `id_conflict`.

**Test.** `knows_the_transfers_that_followed_a_backup`.
