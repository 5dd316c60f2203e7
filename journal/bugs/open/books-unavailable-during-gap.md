# The books are unavailable while a validator fills a gap

Status: open

**Found** by a model testing the loss of a validator's disk. Until the gap is filled, the console has no event feed, no list of withdrawals and no positions. A payout with the customer's claim needs no books.

**Cause.** The books need every entry since the validator stopped, and peers supply only single entries that a query names.

**What a fix needs.** The validator fills the end of the gap first, or fetches and verifies that range for `ListBookEntries`. Neither was tried.

**Test.** None. The case `books_unavailable_during_gap` takes 3 to 8 minutes, which is too long for CI.
