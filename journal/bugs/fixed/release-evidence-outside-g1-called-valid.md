# Evidence from 0.1.0 of a proof outside G1 was called valid

Status: fixed

A model reading the upgrade found this.

**Cause.** Release 0.1.0 stored a batch as evidence if a proof's `A` or `C` was outside G1. Verification used the
[rule for relayed proofs](../../../docs/arithmetic.md#which-proofs-are-valid), which ignores those components. `audit invalid-batches` then failed
as a whole, as it also did for a batch whose signing key or circuit had been replaced.

**Fix.** A batch that carries its origin's acknowledgement, as those of 0.1.0 do, is judged by the strict rule. That frames nobody: an origin
batches only proofs that it has checked by that rule itself. The listing reports a batch that proves nothing as `unverified`, and goes on.

**Test.** `keeps_invalid_batch_as_evidence_and_frames_no_bank` failed without the fix at the proof outside G1. It also checks the listing.
