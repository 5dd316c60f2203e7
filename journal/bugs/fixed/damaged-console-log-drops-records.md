# One damaged bit in a write-ahead log dropped confirmed records

Status: fixed

A model testing the console's records killed a console and flipped a bit early in `records.sqlite-wal`. The console started without ten stored
requests.

SQLite ends a log at the first frame with a bad checksum, because that is what a torn write looks like.

Before a database is opened, `check_frames` looks past the first invalid frame, and refuses the log if a later transaction was committed. That alone
leaves the last transaction unprotected. We considered a checkpoint after every write, but it takes two more syncs and any long reader, such as a
backup, blocks it. Instead each write is followed by a transaction of one page, and is confirmed only after that. Leaving that page unsynced was
rejected: a power loss could then drop it and keep a later frame, which would look like damage. The cost is a second sync for each write of the
console and the shop.

Tests: `loses_no_transaction_to_a_damaged_log_without_an_error` damages five fields of every frame, and `recovers_from_a_torn_last_transaction` shows
that a power loss is not refused.
