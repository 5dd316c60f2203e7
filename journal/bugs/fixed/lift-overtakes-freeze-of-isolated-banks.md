# A lift passed a freeze whose last two approvals were at unreachable banks

- **Found by:** a model testing court orders.
- **Symptom:** a freeze had three approvals and two rejections, and two isolated banks approved it. The other five lifted the freeze that it replaced, and the account paid.
- **Cause:** unreachable banks did not count once five others had decided, so that two banks could not stall a lift.
- **Fix:** they always count. The five can end the wait themselves: the proposer withdraws the order, or the rejecting banks approve it and the court lifts both.
- **Rejected:** letting the checker confirm the gap. No officer knows more of the silent banks than the console does.
- **Cost:** while two banks are down, an order with three approvals blocks the lifts of its accounts until one of those steps, their return or its expiry. If the proposer is one of the two and no further bank can approve, only the last two remain.
- **Test:** `commits_a_lift_without_two_consoles_once_a_freeze_that_they_can_approve_is_withdrawn`. It replaces a test that asserted the gap. The original case is `lift_overtakes_freeze_approved_by_isolated_banks.sh`.
