# After a restart, a lost lift can pass a seizure that must be entered again

Status: open. It remains of [a fixed bug](../fixed/lost-lift-overtakes-lost-order.md), and takes five lost disks.

- **Found by:** the case of that bug, in a full run of the tests and in two of five further runs.
- **Symptom:** The restart lost a balance order, the seizure and the lift. The seizure failed, and the lift committed before it had been entered again, so the debtor kept the court's 60.00.
- **Cause, by reading:** Only a console that has recorded both commits knows their former order. At any other, a failed seizure is no waiting restriction, so that console submits the lift.
- **Lead:** Consoles could ask each other for the former order, or let a lift that was approved before the restart wait for every seizure that has failed since. Found too late for a tested fix.
- **Test:** The case `lost_lift_overtakes_failed_seizure`, which is a race. `lost_lift_overtakes_lost_seizure` keeps the balance order, and must pass.
