# A lift committed before an accepted routine hold of its account

- **Found by:** a model testing court orders.
- **Symptom:** a court replaced a freeze by a hold of 800.00. The unfreeze passed the queued hold, and the debtor paid 1000.00.
- **Cause:** execution looked only at the queue of freezes, and a console's wait only at freezes and unfreezes.
- **Fix:** [rule version 5](../../rule-version-5.md). Consoles use the same classification, so an unfreeze or a lift waits for every approved freeze, hold and seizure of its accounts.
- **Cost:** the approval of a lift of holds now reads all feeds first, and waits up to 3 s for a console that hangs.
- **Test:** `tests/cases/lift_overtakes_accepted_routine_hold.sh`, which failed on 0.4.0, `releases.rs` in septet-ledger, and `keeps_releases_behind_a_routine_hold_before_and_after_rule_version_5`.
