# The next officer does not see a decision on a transfer

Status: fixed

**Found** by a model in a browser. After a rejection, another maker paid the withdrawal or credited the deposit without a checker. A restore
revived a rejected request. A repeated approval of a deposit said "Not found". After a restore, a settled payout named the maker who
had pasted its claim later. A successor counted every payout record of the former operator as paid.

**Cause.** A decision deleted its request, only the account's page read the rejections, and nothing outside the database had them.

**Fix.** See [the design](../../transfer-decisions.md). A payout also names the checker who settled it separately from the one who approved it.

**Tests.** `tests/browser/test_transfer_decisions.py`, `keeps_rejections_of_requests_before_and_after_the_backup` and
`takes_over_deposits_and_payouts_of_former_operator`.
