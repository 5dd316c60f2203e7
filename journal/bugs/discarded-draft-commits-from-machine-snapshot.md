# A discarded draft commits from a clone of the console's machine

Status: open

**Found** by a model testing the [fix for restored standbys](discarded-draft-commits-from-unanchored-standby.md). Release 0.2.0 has the bug too.

**Symptom.** A standby that was started from a machine snapshot, and that other banks cannot reach, approves a draft between two periodic anchors. The first console
returns, and `order withdraw` succeeds. The bank then fails over to the clone while its validator is down. Four other banks approve, and the freeze commits.
With the validator running, the clone withdraws the order in time.

**Cause.** A [snapshot](machine-snapshot-revives-token.md) logs no `detect_restore`, so `needs_restore_anchor` is false and the clone approves without an anchor.
`is_draft_shared` is then false at the first console, which commits no revocation. The clone serves its feed before it has read the ledger.

**Untried fixes.** Require an anchor before the approval of any draft that is older than the process, which misses only snapshots with memory. Or revoke every
discarded draft. No time was left to build and test either.

**Workaround.** Run `console backup` and `console restore` on the clone before its console starts, so that it logs a restore. The case passed in one run with that step.

**Test.** `tests/cases/discarded_draft_commits_from_machine_snapshot.sh`, which is expected to fail. It stops the bank's worker while the clone approves, which excludes
a periodic anchor. It is marked as intermittent, because it passes if one of its waits expires on an overloaded machine.
