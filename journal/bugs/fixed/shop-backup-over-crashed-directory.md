# A copy that was put back over a crashed database received that database's log

Status: fixed

A model testing the shop extracted a backup over a directory in which a crash had left `shop.sqlite-wal`. SQLite applied the newer log to the older
file, and calls failed with a malformed database. At a console the same mixture hid a restore from the reconciliation.

Nothing in SQLite binds a log to its file.

Keeping an empty log at every stop would help only new backups that are copied whole. A marker file beside the log cannot be removed atomically with
it. So the binding is in the database: each start writes a random generation to the first page and merges it, and each transaction puts that page into
the log. If the file and its log disagree, the log is discarded, which is what the operator meant. A log that release 0.2.0 left has no generation,
and is applied as before. `console restore` now also accepts a copy of `console/`.

Test: `applies_no_log_to_an_older_copy`.
