# An absent bank's order can block a lift or a correction

Status: open

- **Found by:** a model [reviewing the execution of orders](../../orders-review.md).
- **Symptom:**
  - While two banks are unreachable, a restriction with three approvals [blocks the lifts of its accounts](../fixed/lift-overtakes-freeze-of-isolated-banks.md). If its proposer is one of them, that lasts until it returns, five banks approve, or the order expires.
  - A bank that has approved a wrong hold approves no correction of its rows while the proposer is down, except as a deliberate repetition.
- **Cause:** Only the proposer can withdraw an order, since otherwise one bank could veto any.
- **Evidence:** Only read, and not reproduced.
- **Test:** None.
