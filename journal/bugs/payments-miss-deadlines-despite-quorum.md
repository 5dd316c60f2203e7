# Payments can be late although five banks run

Status: open

- **Found by:** models reading earlier fault runs.
- **Symptom:** Payments missed their deadlines while two banks recovered under load, and after outages. In the simulation, a sudden change to 1 s round trips and 400 ms syncs delays a payment by over 10 s.
- **Cause:** The view timeout grows only after three terms have failed, and at most fourfold, so that two faulty leaders cannot raise it. The cause under load is unknown.
- **Fix:** None. The load case was not run again, because it needs an idle machine and a profile. The retry of batch fetches and the failover from a blocked disk remove two other delays.
- **Test:** `known_issue_commits_within_ten_seconds_of_a_sudden_slowdown`, for the slowdown only.
