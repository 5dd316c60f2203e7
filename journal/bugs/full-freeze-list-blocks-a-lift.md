# With a full freeze list, a lift and a freeze wait for each other

Status: open

**Found.** A model testing the console filled the list of 1,048,575 accounts. A further approved freeze waited for capacity, and shared an account with an active one.
No checker could approve the lift of that one, which would have made room.

**Cause.** A bank signs no lift while an approved freeze of one of its accounts is not on the ledger, because the account would be free in between.

**Why it is open.** The ledger refuses the freeze before the lift, and applies a lift at once, so no order of the two keeps the common accounts frozen. Options in the console:

| Option | Fault |
|---|---|
| Exempt a freeze that waits for capacity | The common accounts can pay until it commits, and indefinitely if the lift frees too few. That cannot be undone, while the wait can |
| Exempt accounts that a third freeze covers | It misses the plain renewal, and two simultaneous lifts could each rely on the other's freeze |

A fix needs a ledger operation that applies both orders atomically, which was not built. The error now names the remedy that leaves no gap: the proposer splits the
waiting freeze, and the part with only frozen accounts needs no capacity.

Test, expected to fail: `known_issue_commits_a_lift_that_makes_room_for_a_freeze_with_a_common_account` (tests/console/order_decisions.rs).
