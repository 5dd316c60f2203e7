# A restored wallet of a frozen account could issue no request

Status: fixed

**Found** by a model testing the wallet. `request` failed with `account_frozen`.

**Cause.** A restore skips 64 indexes, and any further one needs a payment that records it.

**Fix.** An account that cannot pay issues the skipped indexes from the highest down. If an earlier copy got that far, the
[fingerprint](shop-frozen-old-copy-reuses-tag.md) tells the requests apart.

**Test.** `issues_requests_after_the_restore_of_a_frozen_account`.
