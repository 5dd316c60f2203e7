# A deposit stays pending for ever if its reference commits late

Status: fixed

**Found.** A model reading the code suspected it: a lost database's deposit commits after the restored console has reconciled, and
a maker uses the reference with another amount. A test reproduced it.

**Cause.** The ledger's final refusal left the stored deposit in place.

**Fix.** After `repeated_deposit_id` or `already_registered`, the console reads its bank's newer actions. It removes the refused
deposit, logs `discard_deposit` and answers `conflict`.

**Test.** `discards_deposit_whose_reference_committed_late`.
