# A restore after the loss of a result key revives a discarded draft

Status: fixed

**Found.** A model reviewing [the anchor of a discarded draft](restore-revives-discarded-draft.md) replaced the result key, discarded an older draft, lost the new key and restored a backup from before it.
The draft was open again. It needs a new review by a maker, and a checker's approval.

**Cause.** Only an anchor names the draft, and the console cannot decrypt it.

**Rejected.** Withdrawing every restored draft would revoke the orders that were published after the backup, and deleting them would lose court orders.

**Fix.** [Every discarded draft is revoked](discarded-draft-commits-from-machine-snapshot.md), which needs no key to read.

**Test.** `revives_no_draft_that_was_discarded_under_a_lost_result_key` (tests/console/restore/keys.rs).
