# Block time stays ahead after five clocks were fast

Status: open

- **Found by:** the model that fixed the halt after four fast clocks.
- **Symptom:** Payments commit, but block time needs twice the error to meet the clocks. By reading, deadlines that come from a clock end early meanwhile, and workers' `/ready` fails.
- **Cause:** Five banks are a quorum, and execution needs increasing block times.
- **Fix:** None. Five agreeing clocks look like a real outage of that length. Lowering block time would revive expired anchors, orders and resolutions.
- **Test:** `known_issue_returns_block_time_to_the_corrected_clocks`.
