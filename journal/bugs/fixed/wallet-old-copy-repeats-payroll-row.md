# An old copy paid a payroll row twice

Status: fixed

**Found** by a model testing the wallet. A backup ran a paid batch with one added row, and paid two rows.

**Cause.** The change record that explained its rejection had the id of its own attempt, so the copy took itself for the newest
and went on in parallel from unspent notes.

**Fix.** Every payment [spends all flagged notes](restored-batch-repeats-delayed-row.md). The attempts at one payment also share
half of their salt, so a record with the same id from another copy starts a restore.

**Test.** `pays_only_the_added_row_from_an_old_copy`.
