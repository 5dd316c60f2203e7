# A withdrawal that meets the fifth approval is refused

Status: fixed

**Found.** A model checking a fault run's record saw `order withdraw` fail with `conflict`, without a revocation, and the order commit.

**Cause.** The console asked whether the ledger can revoke the order only if it had five approvals before the withdrawal's transaction.

**Fix.** That transaction reads the status. If the order has five approvals, the console asks the ledger and then stores the withdrawal.

**Test.** `revokes_an_order_that_gets_its_fifth_approval_during_the_withdrawal`.
