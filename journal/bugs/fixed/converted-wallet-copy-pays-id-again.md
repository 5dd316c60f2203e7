# A converted copy of a 0.1.0 wallet paid an id again

Status: fixed

**Found** by a model testing the upgrade. The copy ran `register`, and then paid an invoice that the original had paid.

**Cause.** Version 0.1.0 spends the largest flagged note and 0.2.0 the oldest, so their payments need not conflict. The guard that
the conversion set ended with any sync, even one that looked up no change.

**Fix.** Every payment [spends all flagged notes](restored-batch-repeats-delayed-row.md), and every sync looks up all change. The
guard is gone from wallet file version 4.

**Test.** The planner's `pays_everything_that_the_balance_covers` asserts for random notes that no flagged note survives a
payment.
