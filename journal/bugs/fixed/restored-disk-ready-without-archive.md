# A validator restored with its consensus log was ready without its archive

Status: fixed

A model testing [the fix for restored stores](ready-without-archived-history.md) restored a whole disk, lost the archive, and ran `recovery rejoin`.

**Cause.** Only a missing consensus log counted as a restore. **Fix.** `recovery rejoin`, by which an operator declares one, counts too.

**Test.** `tests/cases/ready_without_archived_history.sh`, which failed without the fix.
