# A restore revived a discarded draft, which could then commit

Status: fixed

**Found.** A model testing the console noted that a discarded draft leaves no trace outside the database. Restored from an earlier backup, it was a draft again. A maker and a checker approved it, and it committed.

**Cause.** A draft that no other console can have is not revoked on the ledger, so that other banks do not learn of it. A later restore makes such a console.

**Fix.** A discard commits an anchor with a keyed hash of the draft's id. A restored console reads it before it serves, and withdraws and revokes the draft. If that anchor fails, or the rules
have no anchors, the draft gets a revocation. Revoking every draft would be simpler, but would show other banks that each existed.

**Cost.** One anchor for a discarded draft, which other banks cannot tell from a sign-out. A draft that is discarded under rule version 1 is revoked when version 2 begins.

**Limit.** An anchor under a lost result key cannot be read, so [that restore](lost-result-key-revives-discarded-draft.md) still revives the draft.

**Test.** `revives_no_discarded_draft_after_a_restore` (tests/console/order_decisions.rs).
