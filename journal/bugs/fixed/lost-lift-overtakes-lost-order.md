# After a restart, a lost lift passed the lost hold or seizure before it

- **Found by:** a model testing restarts after five lost disks.
- **Symptom:** the seizure was refused and the debtor kept the court's money, or the lift was refused and a lifted hold was in force again.
- **Cause:** consoles forgot the sequence numbers of lost orders, and submitted all at once.
- **Fix:** they keep them as `lost_sequence`. A lost release waits for all earlier lost orders of its accounts, and a lost hold or seizure for the restrictions among them. A seizure fails if its balance order is lost too, and its lift then waits until it has been entered again. A console that has lost its own database knows no former order, and only keeps releases behind approved restrictions.
- **Rejected:** one sequence for all lost orders. A single deferred order would delay every freeze.
- **Test:** `tests/cases/lost_lift_overtakes_lost_seizure.sh` and `lost_lift_overtakes_its_lost_hold.sh`, which both failed on 0.4.0.
