# A restore dropped the revocations that 0.2.0 had not anchored

Status: fixed

**Found.** A model reading the upgrade.

**Cause.** A restored console imports unanchored revocations from the database that it replaced, but not from `pending_revocations`, where
release 0.2.0 kept them. The officer's credentials in the backup then worked again.

**Fix.** It imports those too, disables their officers and anchors them.

**Test.** `keeps_revocation_that_release_has_not_anchored` (tests/console/restore/access.rs).
