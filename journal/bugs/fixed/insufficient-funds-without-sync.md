# A payment failed for lack of funds although a deposit had arrived

Status: fixed

**Found** by a model testing the wallet.

**Symptom.** `pay` reported `insufficient_funds` if a hold, or another copy's payment, and a deposit had both followed the last sync.

**Cause.** It synced only if the stored balance was short, and not if a witness or a scan lowered it.

**Fix.** A command that has not synced answers that failure with a sync and one more try.

**Test.** `looks_for_deposits_before_it_reports_insufficient_funds` failed before the fix. The case is `pay_reports_insufficient_funds_without_reading_mail.sh`.
