# One slow clock halted five banks after an outage

Status: fixed

- **Found by:** a model testing the fix for fast clocks.
- **Symptom:** Five banks returned after 200 s, one with a slow clock, and certified nothing.
- **Cause:** That fix required five peers for a large forward correction, and only four were running.
- **Fix:** A voter always accepts the median. Waiving the fifth peer only if no other reported [was not enough](sixth-bank-with-slow-clock-halts-ledger.md).
- **Test:** `corrects_the_slow_clock_of_the_fifth_bank_after_a_long_outage`.
