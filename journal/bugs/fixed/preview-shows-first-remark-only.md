# A preview shows only the first remark of a column

Status: fixed

**Found.** A model testing the console in a browser saw "see page 2" hide a later "do not freeze".

**Cause.** All three readers reported one cell for each column.

**Fix.** They report every row. Beyond 50, the rows with the rarest words come first, and rows with one cause share a line of the proposal. Its 50 lines of 2,000 bytes then hold some thousands of short remarks, and a last line counts the others.

**Test.** `reports_each_ignored_cell_that_can_limit_the_list`, the tests of `intake/ambiguities.rs`, and the browser test `test_shows_every_remark_of_a_column`.
