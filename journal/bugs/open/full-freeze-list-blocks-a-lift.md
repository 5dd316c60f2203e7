# With a full freeze list, a lift and a freeze wait for each other

Status: open before rule version 4, and for one full shard

**Found.** A model testing the console filled the list of 1,048,575 accounts. A further approved freeze waited for capacity, and shared an account with an active one.
No checker could approve the lift of that one, which would have made room.

**Cause.** A bank signs no lift while an approved freeze of one of its accounts is not on the ledger, because the account would be free in between.

**Rule version 4** applies the limit to each of the 232 shards instead of the whole list. Account ids are hashes, so the list now fills only with about 240 million accounts, or if five banks approve a
million invented ids of one shard, as the test below does.

**Why it is open.** The ledger refuses the freeze before the lift, and applies a lift at once, so no order of the two keeps the common accounts frozen. The options:

| Option | Fault |
|---|---|
| Exempt a freeze that waits for capacity | Built, and run with the test below. The deadlock ended, but the common account was free for 344 ms between the lift and the freeze. It stays free if the lift frees too few, or another freeze takes the capacity. A payment cannot be undone, while the wait can |
| Exempt a lift that frees no account of the waiting freeze | Such a lift is not blocked today, unless a third freeze covers the common accounts |
| Let the ledger queue the lift behind the freeze | It does so only for a queued freeze, which has reserved its capacity. This one is refused, and leaves no state |
| Submit both in one block | Any bank can submit the signed lift alone |
| Exempt accounts that a third freeze covers | It misses the plain renewal, and two simultaneous lifts could each rely on the other's freeze |
| Let the consoles sign a temporary freeze of the common accounts, and lift it after the waiting freeze | It needs no capacity and no new rule. But no checker would have approved those two orders, and the temporary freeze outlives a waiting one that is withdrawn while three consoles are down |

A fix needs a lift whose signed content names the freeze, or a ledger that holds refused freezes. Either is a new format, and was not built. The error now names the remedy that leaves no gap: the proposer splits the
waiting freeze, and the part with only frozen accounts needs no capacity.

Test, expected to fail: `known_issue_commits_a_lift_that_makes_room_for_a_freeze_with_a_common_account` (tests/console/order_decisions.rs).
