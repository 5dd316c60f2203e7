# The debug log of a mailbox host had mailbox ids

Status: fixed

- **Found by:** a model testing privacy.
- **Symptom:** With PostgreSQL and `SEPTET_LOG=debug`, the log had the mailbox id and the ciphertext of each write.
- **Cause:** The filter applied to libraries too.
- **Fix:** No process logs a library's events below the level `info`.
- **Cost:** A library's debug events need a changed build.
- **Test:** The case `mailbox_host_logs_mailbox_ids_with_postgres`.
