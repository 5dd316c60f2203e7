# A payment that a frozen wallet's recovery discards can still commit

Status: fixed

- **Found by:** a model reading [the recovery from lost blocks](wallet-keeps-state-of-lost-blocks.md). The test confirms it, with gateways that claim the loss.
- **Symptom:** A frozen wallet's `sync` reported a pending withdrawal as expired. After the freeze was lifted, the banks accepted the kept submission. By the code, a lost payment behaves alike.
- **Cause:** The recovery invalidates such payments by spending their inputs, which a frozen account cannot do. They stay valid until their anchor expires, after an hour by default.
- **Fix:** Such a recovery stores the time at which every anchor from before it has expired. Until then, or until another outgoing payment has spent all flagged notes, the balance counts the payments as pending,
  no sync reports them, a repeated command fails with `pending`, and a shop makes its lost transfers pending instead of failed. A payment to the wallet itself after the unfreeze would end that sooner, and was not worth its code.
- **Test:** `reports_the_commit_of_a_payment_that_a_frozen_recovery_has_discarded` and `reports_the_expiry_of_a_payment_that_a_frozen_recovery_has_discarded`. The shop's part has no test.
