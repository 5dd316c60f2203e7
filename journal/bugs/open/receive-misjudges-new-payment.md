# `receive` can misjudge whether a payment is new

Status: fixed for a wallet without a sign of another copy, and open in two cases. The balance is right in all.

**Found** by a model testing receipts. After a bank's key replacement, or while both hosts were down, the first `receive` of a payment said that it was already received.

**Cause.** Every payment that the command's sync found without a current receipt was attributed to another copy.

**Fix.** A receipt of an earlier committee counts as a delivery, and only a sign of another copy allows that attribution. The case `receive_calls_new_payment_already_received` shows it.

| Case | Why it stays |
|---|---|
| After a crash or a restore, a payment that only a notice or a search finds counts as already received | The core does not record what has named an output |
| A payment that `request --wait` has printed, or that a shop has reported, counts as new | Neither marks it as reported, and the first holds no lock |

**Test.** `tests/cases/receive_calls_reported_payment_new.sh` has the second, and is expected to fail.
