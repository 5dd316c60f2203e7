# A snapshot of the machine can undo what no anchor covers

Status: open

**Found.** A model reading the documents, which admit it.

**Cause.** A snapshot keeps the file's identity. If no anchor or action of the bank followed it, the ledger shows nothing either,
so a sign-out and audit entries vanished, and request numbers repeated.

**Fix.** A sign-out and a request for a checker now wait for an anchor, so a console that is put back before either detects the
restore, revokes all tokens and skips the request numbers. Each costs a ledger entry and its latency, and up to 10 s in an outage.
Other banks see when one of them or a revocation happened, but not which.

**Still open.** Only state outside the machine can reveal a snapshot. Rule version 1 has no anchors, and an outage delays them. Other
audit entries wait up to a minute, because an anchor for each would tell the other banks when officers work on orders. Ending all tokens at
every start would break each program that uses the API across a restart.

**Tests** (tests/console/restore). `keeps_token_signed_out_after_snapshot` and `reuses_no_request_number_after_snapshot`. Expected
to fail, under rule version 1: `known_issue_snapshot_revives_signed_out_token`.
