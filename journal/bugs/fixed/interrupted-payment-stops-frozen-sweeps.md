# A freeze that interrupted a payment kept money from a seizure

- **Found by:** a model reviewing the fixes to statements. It is a remainder of [the frozen deposit](freeze-keeps-money-from-seizure.md).
- **Symptom:** a frozen wallet with an expired payment absorbed nothing in any sync, so a hold caught 100.00 of 150.00 for as long as the freeze lasted.
- **Cause:** the payment's attempt becomes an empty operation, which needs a leaf of the freeze tree. It occupied subaccount 0, where the sweeps run.
- **Fix:** a frozen wallet's sync converts every attempt without a payment to a sweep, with its own note or one due note. Like the empty operation, that pays nothing, and withdrawals wait after it. A command no longer reports the freeze while such a sweep is in progress.
- **Rejected:** a sweep in another subaccount would leave the attempt's own note unabsorbed. Converting an attempt before its payment expires would cancel a payment that an unfreeze can still complete.
- **Cost:** one more sweep. The wallet absorbs nothing while the payment is pending, which ends with its lifetime.
- **Test:** `tests/cases/interrupted_payment_keeps_frozen_notes_from_seizure.sh` and `sweeps_after_a_freeze_has_interrupted_a_payment`.
