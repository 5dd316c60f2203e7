# An old copy stopped watching a newer copy's request

Status: fixed

**Found** by a model fixing the wallet. A newer copy issued a request and left no trace on the ledger. The old copy issued the same index with an earlier
expiry, and later paid or received. A payment of the first request over 48 hours after that expiry needed `sync --full`.

**Cause.** A recorded index was watched by the expiry that this copy gave it. The reverse also failed: a copy that issued an index without the banks, over 92 days after
another had recorded it, dropped its own request at the next sync.

**Fix.** An index that any copy could issue without a record is watched until 92 days after the record, and at least until this copy's own deadline. Tags that differ between
copies were rejected, since the old copy would still have to look for the other's. A payment without a fingerprint counts for a request only with its amount and memo.
[Equal requests remain](equal-requests-share-a-tag.md).

**Cost.** `--expires-in` no longer reduces a sync. With ten requests a day it reads 920 rows instead of 320, about 70 MB (calculated, eight hours at 3,000 payments/s).
A shop's recorded pool is not affected.

**Test.** `watches_a_recorded_index_as_long_as_another_copy_would`, `watches_its_own_request_whose_index_another_copy_recorded_long_ago` and
`attributes_no_payment_without_a_fingerprint_that_has_other_terms`.
