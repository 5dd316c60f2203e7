# A discarded draft committed from a standby that served before its first anchor

Status: fixed

**Found.** A model testing court orders restored a standby while the bank's console and worker were down, and approved a draft there, which no other bank could fetch. The first console
returned and discarded the draft without a revocation. After a second failover the standby published the order, and it committed.

**Cause.** The standby had left no anchor, so the first console took the draft for its own alone. The standby then read the anchor of the discard, but compared it only with drafts.

**Fix.** A checker cannot approve a draft that is older than a restore until an anchor covers that restore. The anchor of a discard now also withdraws an order that the copy has
published, and a running console starts its revocation. That alone would not suffice: a console serves its feed before it reads the ledger.

**Cost.** After a restore, the first approval of an older draft needs one of the bank's workers, and fails after 10 s without one. Newer drafts and other banks' orders need none.

**Replaced.** [Every discarded draft is now revoked](discarded-draft-commits-from-machine-snapshot.md), so a restored draft needs no anchor.

**Test.** `withdraws_a_discarded_draft_that_a_copy_has_as_published` (tests/console/order_decisions.rs).
