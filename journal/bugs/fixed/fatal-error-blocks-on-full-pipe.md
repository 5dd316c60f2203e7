# A fatal error blocked on a full standard error

Status: fixed

A model testing [the fix for a full log pipe](full-log-pipe-blocks-bank.md) saw once that a process with a fatal error did not exit.

**Cause.** Log events were dropped on a full pipe, but the final message and a panic's were written directly.

**Fix.** In a process that logs, both wait for room as an event does. Other commands still block, because their reader may be a pager.
A failed write of the final message no longer turns the exit status into a panic's.

**Test.** `exits_on_a_fatal_error_while_the_log_pipe_is_full`, which failed without the fix. The panic has no test.
