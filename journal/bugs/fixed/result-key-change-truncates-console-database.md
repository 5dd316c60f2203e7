# A new result key destroyed the console's database on a nearly full disk

Status: fixed

A model testing the console's records replaced the result key with room for one and a half copies of `records.sqlite`. The new file was cut short, and
the old file and key were gone.

The copy went through a write-ahead log, so it needed twice its size. We relied on `close` to merge that log, and SQLite ignores a checkpoint that
fails there.

`septet_database::copy_database` now writes without a log, syncs, and opens the closed file again to authenticate its pages. The few rows that a
rotation or a restore changes afterwards end with `close_database`, which checks its checkpoint. The copy is still read once for its check, as before.

Test: `tests/cases/result_key_change_truncates_console_database.sh`.
