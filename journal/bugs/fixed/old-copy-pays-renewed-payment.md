# An old copy paid a renewed payment that had been reported as failed

Status: fixed. It was a remainder of [another bug](old-copy-pays-expired-payment.md).

**Found** by a model reviewing that fix, and shown in the wallet's model only.

**Symptom.** A freeze interrupted a submitted payment, its command was repeated, and the wallet was backed up. The submission expired, and the wallet reported the failure. After the lift, and within an hour of the repetition, the backup made the payment.

**Cause.** An old copy kept the whole lifetime of any payment that had a submission. A repetition extends that lifetime beyond the submission's expiry, at which a frozen account reports the failure without consuming a state.

**Fix.** A sign of another copy limits the lifetime to that of the submission.

**Test.** `pays_no_renewed_payment_from_an_old_copy_after_its_submission_has_expired` failed before the fix.
