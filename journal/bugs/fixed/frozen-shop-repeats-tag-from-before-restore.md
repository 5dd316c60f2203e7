# A frozen shop repeats the tag of an invoice that its wallet file lacks

Status: fixed

- **Found by:** a model fixing [the same bug for stored invoices](frozen-shop-repeats-tag-of-invoice.md).
- **Symptom:** A wallet issued a request, was restored from its seed, and was frozen. Its shop's first sale had that request's tag, so the history would show both payments under it. A request that version 0.2.0 or earlier issued is not in the file either.
- **Cause:** A frozen account cannot record indexes on the ledger, so its shop uses the 64 that a restore covers. It skips only those in `issued_requests`.
- **Why it is open:** No fix was attempted. An unpaid, unrecorded request leaves no trace for a restore, so any of the 64 may be taken. An earlier version's file counts an invoice and a shop's unused reservation alike. Skipping them all would keep a frozen shop from selling.
- **Workaround:** Match such an invoice by its amount and memo. The shop itself tells the two requests apart by their fingerprints.
- **Test:** `known_issue_frozen_shop_skips_the_tags_from_before_a_restore`, which is expected to fail.

**Fix.** Each request has a [random nonce](../../request-nonce.md). `tells_a_sale_from_an_invoice_from_before_a_restore` replaces the known-issue test.
