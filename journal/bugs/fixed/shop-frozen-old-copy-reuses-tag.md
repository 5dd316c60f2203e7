# A frozen shop's old copy marked an unpaid request as paid

Status: fixed

**Found** by a model testing the shop. It repeated the tag of an open request, whose payment then completed the new one.

**Cause.** A frozen account cannot record its indexes, and the ledger shows nothing of an unpaid request.

**Fix.** The payer encrypts a fingerprint of the request's tag and expiry into unused bytes of the note, and the payee attributes
the payment only if it matches. A random part in the tag was rejected: a restore must try every value, and each bit of it halves a
bank's work to guess an authenticator. [Earlier payers](payments-of-earlier-versions-lack-names.md) send no fingerprint.
Requests with [equal expiries](equal-expiries-share-a-fingerprint.md) share it.

**Test.** `sells_and_reports_transfers_while_frozen`.
