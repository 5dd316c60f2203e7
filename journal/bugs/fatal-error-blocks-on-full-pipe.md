# A fatal error blocks on a full standard error

Status: open

A model testing [the fix for a full log pipe](full-log-pipe-blocks-bank.md) saw once that a process with a fatal error did not exit. Log events are
dropped then, but the final message is written directly.

We had no time for a fix or a test.
