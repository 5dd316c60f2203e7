# A console panics when it stops

Status: fixed

**Found.** A model testing the upgrade saw a timer's panic in the log after SIGTERM.

**Cause.** Tasks from `tokio::spawn` came back from a blocking database call after the timers had shut down.

**Fix.** They run under the process runtime's supervision, which aborts and awaits them first. A panic in one of them now stops
the console.

**Test.** `stops_without_panic`.
