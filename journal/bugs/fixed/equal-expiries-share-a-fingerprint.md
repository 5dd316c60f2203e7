# Two requests with the same tag and expiry share a fingerprint

Status: fixed

- **Found by:** a model running `sells_and_reports_transfers_while_frozen`, which failed in two of six runs.
- **Symptom:** A frozen shop issued a request, was replaced by its backup, and issued another within the same ledger second. The payment of the first then counted for the second.
- **Cause:** The [fingerprint](shop-frozen-old-copy-reuses-tag.md) covers only the tag and the expiry in seconds. In five runs that printed the expiries, the one failure had equal ones.
- **Why it is open:** No fix was attempted. The payer may choose the amount and the memo, so the payee cannot tell this payment from one of its own request. That needs a new field in requests.
- **Workaround:** Compare the payment's amount and memo with the sale's.
- **Test:** `known_issue_frozen_shop_separates_requests_with_equal_expiries`, which is expected to fail. The test above now waits for the next ledger second before it restores the backup.

**Fix.** Each request has a [random nonce](../../request-nonce.md). `frozen_shop_separates_requests_with_equal_terms` replaces the known-issue test.
