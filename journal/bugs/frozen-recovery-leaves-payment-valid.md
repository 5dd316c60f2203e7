# A payment that a frozen wallet's recovery discards can still commit

Status: open

- **Found by:** a model reading [the recovery from lost blocks](wallet-keeps-state-of-lost-blocks.md). The test confirms it, with gateways that claim the loss.
- **Symptom:** A frozen wallet's `sync` reported a pending withdrawal as expired. After the freeze was lifted, the banks accepted the kept submission. By the code, a lost payment behaves alike.
- **Cause:** The recovery invalidates such payments by spending their inputs, which a frozen account cannot do. They stay valid until their anchor expires, after an hour by default.
- **Why it is open:** No fix was attempted. Withholding the report until the freeze ends would stop every sync of the wallet and its shop for that time. Waiting only for the expiry needs new state. It takes five lost disks, and a freeze that ends within that hour.
- **Workaround:** Sync again after that hour, before paying again.
- **Test:** `known_issue_payment_that_a_frozen_recovery_discards_cannot_commit`, which is expected to fail.
