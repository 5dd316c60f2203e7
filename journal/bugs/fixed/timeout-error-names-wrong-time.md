# A sync that failed after 45 s reported 20 s

Status: fixed

**Found** by a model testing the wallet with five paused banks.

**Cause.** [Answers extend the timeout of a read](silent-banks-fail-high-latency-reads.md), but the error and the notice named `timeout_seconds` as the length of the wait.

**Fix.** The error names the time since the request's first attempt, and the notice promises no upper limit. The wait is unchanged, because the same extension lets a read on a slow link replace two silent banks.

**Cost.** None.

**Test.** `reports_the_elapsed_time_of_a_failed_read`, which failed without the fix.
