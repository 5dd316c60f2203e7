# A converted wallet repeated a 0.1.0 payment that its history lacked

Status: fixed

**Found** by a model testing the fixes. The payment was pending at the conversion, or followed the converted backup.

**Cause.** Only the history at the conversion counted as paid by 0.1.0.

**Fix.** A payment's own salt [shows its version](payments-of-earlier-versions-lack-names.md), whenever the wallet finds it.

**Test.** `recognizes_a_restored_payment_of_version_0_1_0` for the backup. Only a script with version 0.1.0
has shown the pending payment.
