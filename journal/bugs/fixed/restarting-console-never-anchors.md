# A console that restarts often never anchors its log

Status: fixed

**Found.** A model reading the code.

**Cause.** Each start waited a full interval, and so did a failed attempt.

**Fix.** The first anchor is due a minute after the newest one on the ledger, or after the log's first entry. A failure is retried
after a second.

**Test.** `anchors_overdue_log_at_start`.
