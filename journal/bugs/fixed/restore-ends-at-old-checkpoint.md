# A restore at an old checkpoint could miss a payment

Status: fixed

**Found** by a model reading the code. It did not show with two lagging banks.

**Cause.** Syncs looked for the other copy's payments only for one anchor lifetime after a restore.

**Fix.** [Every sync](wallet-old-copy-reports-spent-balance-as-current.md) continues the lookups from where the restore ended.
Money that a frozen account could not record is a separate, stated limit: nothing on the ledger leads to it, and a restore reports
`is_restore_complete: false` until `--scan` has found it.

**Test.** `finds_what_a_newer_copy_did_in_a_plain_sync`.
