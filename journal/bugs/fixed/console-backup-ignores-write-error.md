# `console backup` reported success after a failed write

Status: fixed

A model testing backups made one write fail with EIO. The command printed its success, and the backup did not restore.

The cause and the fix are those of [the truncated database](result-key-change-truncates-console-database.md): the failed write belonged to the
checkpoint at `close`. `restore` now also takes a log that lies beside a backup's file, so the missing pages of such an earlier backup are used. That
last path was not run.

Test: `tests/cases/console_backup_ignores_write_error.sh`.
