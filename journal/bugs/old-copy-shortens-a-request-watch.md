# An old copy can stop watching a newer copy's request

Status: open

**Found** by a model fixing the wallet. By reading: a newer copy issues a request and leaves no trace on the ledger. The old copy
issues the same index with an earlier expiry, and later pays or receives. A payment of the first request over 48 hours after that
expiry needs `sync --full`.

**Cause.** A recorded index is watched by the expiry that this copy gave it.

**Attempts.** Unrecorded indexes are always watched, and any trace of the other copy renews their deadlines. A whole fix must
watch every request for 92 days. That is 920 rows and about 70 MB in each sync of a wallet with ten requests a day (calculated,
eight hours at 3,000 payments/s), which would worsen [slow syncs](wallet-and-shop-work-grows-with-load.md).

**Test.** `known_issue_watches_a_recorded_index_as_long_as_another_copy_would`.
