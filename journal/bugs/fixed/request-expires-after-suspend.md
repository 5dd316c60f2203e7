# After a suspend, a new request had already expired

Status: fixed

**Found** by a model testing the bindings. After two hours of sleep, a request for 15 minutes had expired 105 minutes ago.

**Cause.** The expiry came from the engine's clock, which is the time of day at `open` plus a monotonic clock that stops in a suspend.

**Fix.** It comes from the time of day.

**Test.** `dates_a_request_by_the_time_of_day`, and the case `binding_issues_expired_request_after_suspend.sh`.
