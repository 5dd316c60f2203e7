# An old copy of a shop marked an unpaid request as paid

Status: fixed

**Found** by a model testing the shop. The first new request had the tag of a sale that followed the backup, and a second sale was
missing.

**Cause.** The first sync skipped the change tags, and 64 indexes were issued before the ledger recorded them.

**Fix.** [Every sync](wallet-old-copy-reports-spent-balance-as-current.md) finds the newer copy. The pool gets only indexes that
this process has recorded on the ledger, skips the 64 that another copy could have issued without a record, and drops a
reservation if a restore intervenes. Cost: after a start, the first request waits for one payment.

**Test.** `finds_what_a_newer_copy_did_in_a_plain_sync` for the sync, and `issues_only_requests_that_the_ledger_records`.
