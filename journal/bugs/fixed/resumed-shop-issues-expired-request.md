# After a suspend, a shop issued requests that had already expired

Status: fixed

**Found** by a model testing the shop with a stopped process and an advanced clock. Until the next poll, each request had an expiry in the past, and used up its id.

**Cause.** The shop estimated the ledger time with the monotonic clock, which stops during a suspend.

**Fix.** It takes the larger advance of that clock and the time of day since the last poll began.

**Cost.** If the time of day steps forward, requests last that much longer until the next poll.

**Test.** `counts_a_suspend_during_or_after_a_poll`, and the case `resumed_shop_issues_expired_request`.
