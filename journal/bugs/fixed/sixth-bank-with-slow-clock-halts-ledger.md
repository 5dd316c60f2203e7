# Two slow clocks halted six banks after an outage

Status: fixed

- **Found by:** a model testing the fixes to block time.
- **Symptom:** Six banks returned after 200 s, two with slow clocks, and certified nothing. Release 0.2.0 resumed.
- **Cause:** A large forward correction needed five peers unless only four reported. Each slow bank contradicted the four correct ones for the other, so neither voted.
- **Fix:** That condition is removed: a voter always accepts the median. Leaders now guard against four fast clocks, by [holdover](four-fast-clocks-block-orders-after-correction.md).
- **Cost:** While four clocks are fast, a faulty or newly started leader can move block time ahead, even with seven banks running. Voters cannot refuse it, because four fast clocks and two correct ones look like four correct clocks and two slow ones.
- **Test:** `corrects_two_slow_clocks_of_six_banks_after_a_long_outage`.
