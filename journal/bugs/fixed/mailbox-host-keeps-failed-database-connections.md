# A mailbox host kept database connections that could not work

Status: fixed

- **Found by:** a model comparing the code with the source of its PostgreSQL libraries.
- **Symptom:** A hung connection failed every second write. A first server that dropped packets hid the second. The host was ready with a read-only database. `sslmode=verify-full` was refused without a cause.
- **Cause:** A connection returned to the pool whatever had happened on it, connecting shared the 10 s of its query, and the probe only read. The parser's error was discarded.
- **Fix:** One function runs every task. A failure closes that connection and the idle ones. A new connection must accept writes, and has time for each listed server. The parser's error names the parameter.
- **Cost:** After a failed query, the host connects again.
- **Test:** The cases `mailbox_host_reuses_hung_database_connection`, `mailbox_host_never_tries_second_database_server`, `mailbox_host_ready_with_read_only_database` and `mailbox_host_refuses_verify_full_connection_string`.
