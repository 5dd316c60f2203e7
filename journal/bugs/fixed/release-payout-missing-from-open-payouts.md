# A payout that 0.1.0 left pending is not listed, and is charged twice

Status: fixed

**Found.** A model testing the upgrade found no open payout although the ledger had noted one. It suspected the double charge from
the code.

**Cause.** 0.1.0 stored only the operation. The console submitted it after reconciling, and later recovered it as a stranger's,
which counts toward every maker's limit.

**Fix.** The start opens a payout for each such operation. A payout whose operation is stored is not charged again.

**Test.** `opens_payout_that_has_only_its_operation`.
