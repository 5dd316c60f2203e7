# After a lost response, a second checker was told to pay without a warning

Status: fixed

**Found.** A model testing [settlements at two consoles](two-checkers-settle-one-payout.md) dropped the response that warns the second checker. The repeated request said to pay.

**Cause.** The console logged the warning before it delivered it, and took the same request as its acknowledgement.

**Fix.** The warning states the number of earlier settlements, and only a request that passes that number settles the payout again. The page has a checkbox for it.

**Cost.** One more option in that rare case.

**Test.** `tells_one_of_two_simultaneous_checkers_to_pay`, which had asserted that a plain repetition succeeds. `test_second_settlement_needs_ticked_checkbox` (tests/browser) covers the page.
