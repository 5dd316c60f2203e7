# The view timeout followed a sudden slowdown too late

Status: fixed

- **Found by:** models reading earlier fault runs; reproduced in the simulation.
- **Symptom:** With five banks, a sudden change to 1 s round trips and 400 ms syncs delayed a payment by 25 s. Nine terms failed in a row.
- **Cause:** The timeout grew only after three terms had failed, and at most fourfold, so that two faulty leaders cannot raise it.
- **Fix:** The round trip to a quorum and the own log's sync, which no leader affects, set a minimum timeout. That alone left 7.5 to 12.3 s, because a term of 4 s held about two views, so terms now grow with it too. Eight seeds take 6.2 to 7.2 s.
- **Cost:** Under those conditions a faulty leader's term lasts about 20 s. A payment that meets the skipped terms of two stopped banks still takes up to 10 s, in message delays alone.
- **Test:** `commits_within_ten_seconds_of_a_sudden_slowdown`.
