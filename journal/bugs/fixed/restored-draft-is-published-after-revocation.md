# For 10 s after a restore, a revoked draft could be published

Status: fixed

**Found.** A model testing court orders discarded a draft while another bank's console was down, and restored an earlier backup. The draft was approved, and the other banks received it.

**Cause.** That discard commits a revocation and no anchor. A console first looked for revocations 10 s after it began to serve.

**Fix.** It looks for the revocations of its drafts before it serves. Published orders are left to the feeds, which have the reasons.

**Cost.** One ledger query at the start if there are drafts. A restored draft that was published and withdrawn after the backup shows "the ledger has its revocation" as its reason at that bank.

**Test.** `withdraws_a_revoked_draft_before_a_restored_console_serves` (tests/console/order_decisions.rs).
