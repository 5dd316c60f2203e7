# An appended address row blocked its batch

Status: fixed

**Found** by a model testing the wallet. An address below the same payee's paid request failed with `id_conflict`.

**Cause.** A row's id came from its rank among the payee's rows, and addresses rank first.

**Fix.** Paid ids go to the rows with their request, and then to those with their terms. The other rows take the lowest remaining
ids, so an edited row still conflicts.

**Test.** `pays_an_address_row_that_follows_a_paid_request`.
