# Committed transfers stayed pending during a freeze

Status: fixed

**Found** by a model testing the shop. Four withdrawals had left the balance, and none had a claim.

**Cause.** Results were stored only after a whole batch had succeeded.

**Fix.** They are stored from the wallet's history, after each sync and each cycle, whatever its outcome.

**Test.** `sells_and_reports_transfers_while_frozen`.
