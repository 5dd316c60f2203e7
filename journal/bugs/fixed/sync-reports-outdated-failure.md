# A sync reported a paid payment as unpaid

Status: fixed

**Found** by a model testing the wallet.

**Symptom.** `sync` completed a payment and also said that it had ended unpaid, if an earlier command for its id had failed. It said the same of an expired unnamed payment whose repetition had committed.

**Cause.** The report listed every unseen failure of an id. The repetition of an unnamed payment got a new id once the first had expired.

**Fix.** The report lists the last failure of an id, unless that id is paid or pending. A repetition renews the payment, or takes its id until `sync` has reported the failure. A payment that outlives its process is reported whatever its failure and whichever command ends it, which includes a withdrawal of 0.3.0 whose beneficiary this version refuses.

**Test.** `reports_no_outdated_failure_in_a_sync`, `repeats_an_expired_unnamed_payment_under_its_id` and `reports_an_imported_payment_that_this_version_refuses` failed before the fix. The case `sync_reports_paid_payment_as_unpaid.sh` passes. `upgrade_drops_pending_withdrawal_silently.sh` now gets the withdrawal in `expired_payments`, but looks for `30.00` where that list has `"minor_units": 3000`.
