# A delivery ended by a timer or a cap

Status: fixed

Found by reviews of the design and the history. A receipt was dropped after three days, and its second copy also beyond 4,096 receipts. A payer submitted without a notice after six hedge delays, which a busy machine exceeds. That fits the undelivered payments of earlier runs, but those runs were not repeated.

**Cause.** Each limit relied on another path as its fallback.

**Fix.** A receipt ends when both hosts of the newest directory have acknowledged it. `pay` gives a healthy second host six hedge delays instead of one. A notice gets four attempts and ten seconds, unless both hosts are full or known to be down. One of the payer's own hosts gets a second copy in only one sync, after it has answered a read, because it could name the payer by refusing it in several.

**Rejected.** Refusing to pay without a notice would let two hosts, or anyone who fills the mailboxes, stop payments. [What remains](../open/payment-without-any-message.md) follows from that.

**Cost.** The first payment in an outage of both hosts waits 1.5 s, or ten if they hang, once in ten minutes. A receipt for an abandoned full mailbox is repeated in every sync.

**Tests.** `repeats_a_receipt_until_a_host_has_it` and `waits_for_a_slow_host_to_store_a_notice`.
