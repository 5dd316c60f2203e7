# A restore lacked the sales that a shop's search had just found

Status: fixed

Found by `loses_no_sale_and_refunds_once_across_crashes`, whose shops ran for under ten seconds each. A restore had 15.00 instead of 19.00.

**Cause.** A payment that no mailbox has delivered is only in the wallet's records until its next snapshot, which a listener stored every ten seconds.

**Fix.** A search that finds a payment stores the snapshot at once.

**Cost.** One more upload after such a search, for which the shop's list waits up to two seconds.
