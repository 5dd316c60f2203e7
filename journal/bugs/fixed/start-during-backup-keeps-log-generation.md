# A console that started during a backup kept the log generation

Status: fixed

**Found.** A model reading the console.

**Cause.** Only a writer that finds the database closed starts a generation. If `console backup` had opened it first, the console's log
had the generation of earlier copies of the closed file, and would have been applied to one that was put back.

**Fix.** A backup that finds the database closed starts the generation itself.

**Test.** `starts_log_generation_when_backup_opens_closed_database` (tests/console/restore/records.rs).
