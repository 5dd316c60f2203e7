# A snapshot of the machine can undo what no anchor covers

Status: fixed for sign-outs and request numbers, and for the silence. Open for the loss of the entries after the last anchor

**Found.** A model reading the documents, which admit it.

**Cause.** A snapshot keeps the file's identity. If no anchor or action of the bank followed it, the ledger shows nothing either,
so a sign-out and audit entries vanished, and request numbers repeated.

**Fix.** A sign-out and a request for a checker now wait for an anchor, so a console that is put back before either detects the
restore, revokes all tokens and skips the request numbers. Each costs a ledger entry and its latency, and up to 10 s in an outage.
Other banks see when one of them or a revocation happened, but not which.

In an outage no anchor commits. A sign-out then fails, as a disabling does, and request numbers continue from the block time at every restart.

Each start is now an audit entry, which the console anchors at once, and a file marks a running console. The snapshot of a running machine has that file, so its start
logs from when entries can be missing, as after a crash. The snapshot of a stopped console lacks the next start's entry, which the anchor exposes. Only if no anchor
can commit from that start until the reset does the loss stay silent. This costs one ledger entry for each start.

**Why the rest has no fix.** A snapshot equals the machine at an earlier time, so only state outside the machine can reveal it, and the ledger is the only such state that a
console has. An anchor before each audit entry would tell the other banks when officers work on orders, and would stop all work, even reading, in an outage. Ending all tokens at
every start would break each program that uses the API across a restart.

**Tests** (tests/console/restore). `keeps_token_signed_out_after_snapshot`, `fails_a_sign_out_that_a_snapshot_could_undo` and `reuses_no_request_number_after_snapshot`. Also
`reports_a_reset_to_the_snapshot_of_a_running_console`, which was expected to fail before, `reports_a_reset_to_the_snapshot_of_a_stopped_console` and `anchors_log_at_start`. The last replaces
a test that required other consoles to wait a minute for their first anchor. Expected to fail: `known_issue_reports_a_reset_to_the_snapshot_of_a_stopped_console_in_an_outage`.
