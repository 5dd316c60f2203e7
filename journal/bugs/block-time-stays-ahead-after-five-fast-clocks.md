# Block time stays ahead after five clocks were fast

Status: open

- **Found by:** the model that fixed the halt after four fast clocks.
- **Symptom:** Payments commit, but block time needs twice the error to meet the clocks. Deadlines that come from a clock end early meanwhile, so a new court order can fail, and workers' `/ready` fails.
- **Cause:** Five banks are a quorum, and execution needs increasing block times. Four fast clocks suffice if a leader is faulty or starts while they are fast, because it then has no confirmed time.
- **Fix:** None. Five agreeing clocks look like a real outage of that length. Lowering block time would revive expired anchors, orders and resolutions.
- **Test:** `known_issue_returns_block_time_to_the_corrected_clocks`.
