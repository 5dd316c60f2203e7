# A seizure passed a queued lift of its hold

- **Found by:** a model reviewing rule version 5 before its release.
- **Symptom:** a lift waited behind a routine hold of its account, a later seizure took the lifted money, and the lift's row was refused. Under version 4 the same was possible for the seconds behind a freeze.
- **Cause:** a queued lift changes no account's version, so neither approvers nor execution noticed it.
- **Fix:** [from version 5](../../rule-version-5.md), execution refuses that row. The same review found that queued lifts used up the holds' capacity, and they now have their own.
- **Test:** `seizes_no_hold_whose_lift_is_queued` and `refuses_no_routine_hold_because_of_queued_lifts`, which both failed before the fix, and `refuses_only_the_row_of_a_seizure_whose_lift_waits_for_a_freeze`.
