# A payer with 0.2.0 can complete an old copy's equal request

Status: fixed

**Found** by a model fixing the wallet, by reading. An old copy repeats the tag of a newer copy's unpaid request, with the same amount and memo. If the payer of the
first has version 0.2.0 or earlier, its payment counts for the second. No money is lost. In a shop it also takes a freeze.

**Cause.** Such a payer sends only the tag, the amount and the memo, so the two payments are the same.

**Attempts.** A restore must enumerate the tags, so two copies without a trace of each other choose among the same few. A random part in the tag would
multiply the work of each lookup and the chance of a forged match. Attributing no payment without a fingerprint would leave every sale to such a payer unpaid.

**Test.** `known_issue_tells_equal_requests_apart_without_a_fingerprint`.

**Fix.** Each request has a [random nonce](../../request-nonce.md). Payers without a fingerprint cannot read such a request, so the known-issue test lost its subject. `frozen_shop_separates_requests_with_equal_terms` covers equal amounts and memos.
