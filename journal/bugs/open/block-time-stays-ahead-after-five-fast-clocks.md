# Block time stays ahead after five clocks were fast

Status: open

- **Found by:** the model that fixed the halt after four fast clocks.
- **Symptom:** Block time needs twice the error to meet the clocks. Meanwhile new court orders and resolutions failed as expired, and workers' `/ready` failed.
- **Cause:** Five banks are a quorum, and execution needs increasing block times. Four fast clocks suffice if a leader is faulty or starts while they are fast, because it then has no confirmed time. The ledger judges deadlines by block time, but programs took them from their clocks.
- **Fix:** Partial. Consoles and `septet resolution` take the later of their clock and block time. A worker whose checkpoint is ahead of its clock compares that clock with its validator's time instead.
- **Remaining:** Five agreeing clocks look like a real outage of that length, and lowering block time would revive expired anchors, orders and resolutions. Whatever had a deadline before the step therefore ends early: pending orders and resolutions, tokens and payment requests. By reading, so do new requests of `wallet request`, which takes their expiry from the local clock, and the proposal of a successor, which has no validator to ask.
- **Cost:** `resolution propose` waits up to 3 s for a stopped validator.
- **Test:** `tests/cases/block_time_ahead_fails_orders.sh` and `reports_only_a_slow_worker_as_unready_while_block_time_is_ahead`. `known_issue_returns_block_time_to_the_corrected_clocks` shows what remains.
