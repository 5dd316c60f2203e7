# A wrong date renews a maker's daily limit

Status: fixed

**Found.** A model testing the console's records set the clock back a day for one small deposit, and then used the limit again.

**Cause.** The usage had one row per maker, for the day of the machine's clock.

**Fix.** It has a row per maker and day, and the day's time is confined to the minute after the newest block.

**Test.** `follows_ledger_when_clock_is_wrong`, and `tests/cases/clock_step_renews_maker_limit.sh`.
