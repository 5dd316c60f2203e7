# An old copy of a shop reported a paid refund as failed

Status: fixed

**Found** by a model testing the shop. The refund was pending in the backup, and its request had expired since its payment.

**Cause.** The expiry was checked before anything showed the newer copy's payment.

**Fix.** The shop decides no transfer until it has synced and spent all flagged notes, which also invalidates another copy's
payments in flight. It marks each pending or failed transfer as paid whose id the wallet has paid. The wallet syncs before any
refusal.

**Test.** `finds_what_a_newer_copy_did_in_a_plain_sync` for the sync, and `knows_the_transfers_that_followed_a_backup`.
