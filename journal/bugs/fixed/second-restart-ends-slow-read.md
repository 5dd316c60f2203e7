# A slow read failed if it had to start again twice

Status: fixed

The full test run found it: `awaits_a_slow_response_while_further_banks_fail` failed in 39 of 120 runs, depending on the wallet's random order of banks.

**Cause.** Only the first start of a read extended its deadline. When two working banks had got the same share, a second start was needed, and the deadline had passed.

**Fix.** A start in which a new bank answered extends the deadline too, which can happen at most seven times.

**Test.** That test, unchanged. It then passed 200 of 200 runs.
