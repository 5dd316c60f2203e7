# A resumed console discards a published order as a draft

Status: fixed

**Found.** A model testing the console suspended one that had a draft, approved the draft at a restored standby, and resumed the first. Its `order withdraw` succeeded, nothing
was revoked, and the freeze committed. It also accepted the rejection of an order that the standby had approved. In the other direction, a standby discarded a draft
whose approval the crashed console had not delivered, and the order committed when that one restarted.

**Cause.** A console read its own statements from the other banks only once, after its start, and then trusted its database for good.

**Fix.** It keeps reading them. A withdrawal does not depend on that: it compares the audit log with the newest anchor on a current ledger, and revokes any draft that
is older than a restore or a gap. That also covers a restored draft whose only relay supplies the approval late.

**Cost.** Six more long polls, and up to six more writes for a decision. In an outage, a draft is discarded, but the request fails with `unavailable` after 30 s.
[Rejections](rejection-directly-after-a-pause.md) and [interrupted revocations](draft-revocation-is-not-resumed.md) needed further fixes.

**Tests.** `revives_no_discarded_draft_after_a_restore`, which asserts that [every discarded draft is revoked](discarded-draft-commits-from-machine-snapshot.md), and `keeps_learning_the_approvals_of_a_standby_from_relays`.
