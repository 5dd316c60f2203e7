# After a lost response, a second checker is told to pay without a warning

Status: open

**Found.** A model testing [settlements at two consoles](two-checkers-settle-one-payout.md) dropped the response that warns the second checker. The repeated request said to pay.

**Cause.** The console logs the warning before it delivers it, and takes the same request as its acknowledgement.

**Left to try.** The warning can name the number of settlements, and the next request must pass that number.

**Test**, expected to fail. `known_issue_warns_a_second_checker_again_after_a_lost_response` (tests/console/payouts.rs).
