# A restart drops the revocation of a withdrawn draft

Status: fixed

**Found.** A model testing the console withdrew a restored draft while the bank's worker was down. The error promised further submissions, a restart ended them, and the order committed after the failback.

**Cause.** A start resumed only the revocations of published orders. None was started if the ledger could not tell whether a draft needs one.

**Fix.** A withdrawn draft is revoked unless the console has found that no other one can have published it, and has logged `discard_draft`. That holds after an error,
a cancelled request and a restart.

**Cost.** One audit entry for a discarded draft. A draft that is withdrawn in an outage, or that 0.2.0 discarded and that has not expired, gets a revocation, which shows only its id.

**Test.** `resumes_the_revocation_of_a_draft_after_a_restart`.
