# A discarded draft commits from a clone of the console's machine

Status: fixed

**Found** by a model testing the [fix for restored standbys](discarded-draft-commits-from-unanchored-standby.md). Release 0.2.0 has the bug too.

**Symptom.** A standby that was started from a machine snapshot, and that other banks cannot reach, approves a draft between two periodic anchors. The first console
returns, and `order withdraw` succeeds. The bank then fails over to the clone while its validator is down. Four other banks approve, and the freeze commits.
With the validator running, the clone withdraws the order in time.

**Cause.** A [snapshot](../open/machine-snapshot-revives-token.md) logs no `detect_restore`, so `needs_restore_anchor` is false and the clone approves without an anchor.
`is_draft_shared` is then false at the first console, which commits no revocation. The clone serves its feed before it has read the ledger.

**Fix.** Every discarded draft is revoked on the ledger, so no copy can commit it. That replaces four conditions under which a draft was revoked, the anchor
that named the others, and the anchor that a restored draft needed before its approval. The cost is that other banks see the id of each discarded draft. Anchors of
0.3.0 that name a draft are still read, and a console revokes that release's unexpired discarded drafts when it starts.

**Rejected.** An anchor before the approval of any draft that is older than the process misses snapshots with memory.

**Test.** `tests/cases/discarded_draft_commits_from_machine_snapshot.sh`.
