# A sync paid a payment that had expired a month earlier

Status: fixed

**Found** by a model testing the wallet.

**Symptom.** A backup had a pending rent. The live wallet cancelled it and paid its repetition, and a month later a `sync` of the backup paid it too. A payment that was saved but never submitted was likewise paid a month later.

**Cause.** Only an attempt had an expiry. A payment without one, or whose state another copy had consumed, returned to the queue and got a new anchor. Each retry also extended the expiry.

**Fix.** A payment has [one lifetime](../../payment-lifetime.md), which starts with its command.

**Cost.** A payment that a killed command had not submitted is now reported as unpaid by `sync`, and needs its command again. The records have two new kinds of value.

**Test.** `tests/model/lifetime.rs` of `septet-account`, of which all tests of this bug failed before the fix. The case `old_copy_pays_cancelled_payment.sh` passes.
