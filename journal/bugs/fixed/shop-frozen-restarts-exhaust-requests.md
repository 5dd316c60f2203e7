# Restarts used up a frozen shop's requests

Status: fixed

**Found** by a model testing the shop. After eight starts it could issue none.

**Cause.** Each start discarded 8 of the 64 indexes that need no record.

**Fix.** A frozen shop reserves those of the 64 that its database has not used, again at each start.

**Test.** `sells_and_reports_transfers_while_frozen`.
