# Some checks passed only after they had been made easier

Status: open

- **Found by:** a model reading the history of 0.4.0.
- **Symptom:**
  - The history check failed with the seeds 45 and 46, and passed only without long faults and seven kinds of episode. It accepts any refusal of a lift or a seizure, and CI does not run it.
  - The benchmark ignores failed syncs, repeats its last sync, and gives a verdict without quorum data. Runs that had undelivered payments were not repeated after [the likely fix](../fixed/deliveries-end-by-timers.md).
  - `tools/upgrade-check` activates only rule version 4.
  - The observer was scored at 3,000 payments/s although it ran at 1,476, and has lost its trials of the shop, of `receive` and of banks' own payments.
  - Two simulations were moved around a commit gap after a third failed leader, one waits for a store snapshot, and one skips erasures of the last copy of the history.
  - The tests of a sync's and a payment's bytes repeat until one attempt passes. `pays_no_row_twice_beside_a_delayed_payment` has lost two assertions, the freeze race uses a simulated proof, and about ten tests depend on the machine's speed.
- **Evidence:** Read from the diffs.
- **Lead:** Repeat each check under its original conditions, and restore the assertions.
- **Test:** None.
