# An added row took the second alias of a paid request

Status: fixed

**Found** by a model testing payrolls. Two paid requests of one payee were listed in a batch, and an old copy repeated it after sorting. An added row then failed with `id_conflict` for good.

**Cause.** Each of the two ids had become an alias of both requests, and resolved to the same payment. The id that no row matched counted as that of an edited row.

**Fix.** No other row takes an id if the file lists the requests of all payments that it names.

Replacing one of those two requests was [a separate bug](payroll-replaced-request-with-two-aliases.md).

**Test.** `pays_an_added_row_after_two_copies_gave_aliases_in_different_orders`, which failed without the fix.
