# A snapshot of the machine can undo the last minute unnoticed

Status: open

**Found.** A model reading the documents, which admit it.

**Cause.** A snapshot keeps the file's identity. If no anchor or action of the bank followed it, the ledger shows nothing either,
so a sign-out and audit entries vanish, and request numbers repeat.

**Decision.** Only state outside the machine can reveal it. An anchor for each sign-out or entry would tell the other banks when
officers work on orders. Ending all tokens at every start would break each program that uses the API across a restart. Neither was
adopted. After restoring a snapshot, run `console backup` and `console restore`.

**Test.** `known_issue_snapshot_revives_signed_out_token`.
