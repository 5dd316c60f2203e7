# A shop's syncs showed when it had sold

Status: fixed for the times of syncs, and open for the second read of a sale

**Found** by a model reading the shop. Its monitor reads a sale's note to report it, and its wallet reads the note again in its next sync.

**Cause.** Banks recognize that sync by its cohort and its number of requests. The monitor started it early after each sale, and the pause after it began only when its notes were read.

**Fix.** Without transfers, merges or a refill, a cycle starts every 10 s, whatever either has found. That covers the delays of the sync and of its reads.

**Cost.** `available_minor_units` and the first merge follow a sale by up to 10 s more. Reports, refunds and withdrawals do not wait.

**Test.** `syncs_no_earlier_after_a_sale`. Without the fix, the second sync ended 3 s after the start.

## What stays open

The two reads have their own sessions, anchors and shares, and name only a recent range, so no field pairs them with each other or with the shop. Banks can pair them by time if other wallets
read almost no note of such a range: with one such read a second on the whole ledger, 99% of the intervals of 4.5 s have one.

If they can, the sale is in both a poll and a sync. A sync ends within every second poll, so by calculation a sale hides among 12,500 payments on average at 3,000 payments/s,
instead of 15,000, and 22% of sales among fewer than 10,000. `tools/observer` ends at the sale's report, and does not score this.

No fix was built, because each of these changes how the wallet finds its money, or loads all banks:

| Option | Obstacle |
|---|---|
| End the wallet's lookups of requests where a poll ended | A sync would end at two positions. The expiry of watches and the order of the payment list rely on one. |
| Take the note and its path from the monitor | A sync would wait for the monitor, whose paths have another anchor. |
| Pad each sync with decoy reads | Every idle shop would scan windows every 10 s, and a count beyond the padding would still show. |

`known_issue_reads_each_sale_once` shows the second read.
