# A command with a reissued request renewed the payment of the first request

Status: fixed. It was a regression of [the payment lifetime](../../payment-lifetime.md), and no release had it.

**Found** by a model reviewing that change.

**Symptom.** `pay REQUEST --id rent` stayed pending in an outage. Two hours later, the same command with a new request failed with `expired_request`. If the first request was still open, the wallet paid that one after its lifetime, and left the new one unpaid.

**Cause.** A command with the same id and terms joins the pending payment, and every such command renewed its lifetime. The terms do not include the request.

**Fix.** Only a command with the same recipient, which includes the request, renews a payment. If the first request fails by an expiry or a freeze, the command tries its own. That also ends a false `expired_request` of 0.4.0, for a first request that expired within the payment's lifetime.

**Test.** `renews_no_payment_by_a_command_with_another_request`, `reports_the_expiry_of_a_request_only_for_that_request` and the case `repetition_pays_reissued_request.sh` failed before the fix.
