# A restore forgot a name that was given during a freeze

Status: fixed

**Found** by a model testing old copies. The first fix left this remainder.

**Symptom.** A frozen account repeated a paid request with a new `--id`, and `pay` succeeded. A copy without the mailbox snapshot then paid that id with a reissued request.

**Cause.** The wallet reports a payment under a new name only after the ledger has the alias, but made an exception during a freeze. This file had argued that no fix exists, since the wallet must either accept the name or hide that the request is paid.

**Fix.** There is a third answer. The exception is deleted, so the command fails with `pending`, names the payment, and says to repeat it after the freeze. No unrecorded name is ever confirmed. A call beyond the 64 that can wait for an alias is refused, and no longer answered as paid.

**Rejected.** Dropping the alias from the snapshot. It still protects a user who ignores the error.

**Cost.** That command no longer succeeds during a freeze.

**Test.** `reports_a_name_that_was_given_during_a_freeze_only_when_a_restore_knows_it` failed before the fix. `restores_an_id_that_a_paid_request_got_during_a_freeze` checks the error.
