# Four fast clocks, with two validators down, made later freezes fail

Status: fixed

- **Found by:** a model testing the fixes to block time.
- **Symptom:** Four clocks were a year fast for 6 s. After their correction, an approved freeze failed and workers were not ready.
- **Cause:** The fifth validator adopted the median, so block time moved a year ahead, past the order's approval deadline.
- **Fix:** Holdover. A validator keeps the last time on which five clocks agreed, and advances it by its uptime. It proposes that time while the median is over 2 minutes ahead, even if its own clock is one of the four. Voters accept both times.
- **Failed attempt:** Reading the uptime in every `get_time_ms` made `resumes_after_faulty_banks_raise_timeouts_in_a_partition` take 3.85 s, against its limit of 3 s. The uptime is now read only while block time is stale. The extra reads only changed the schedule, and exposed [another bug](second-partition-keeps-raised-timeout.md).
- **Cost:** If all validators are paused for over 2 minutes and only four clocks then agree, block time lags until a fifth agrees. Pending orders still expire early in the [remaining cases](../open/block-time-stays-ahead-after-five-fast-clocks.md) that move block time ahead.
- **Test:** `keeps_block_time_when_four_of_five_running_clocks_are_briefly_fast` and `keeps_the_confirmed_time_until_five_clocks_confirm_a_step`.
