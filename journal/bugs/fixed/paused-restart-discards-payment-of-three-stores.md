# A pause made a restart discard a payment that three stores held

Status: fixed

- **Found by:** a model testing [the fix for four stores](restart-discards-payment-of-four-stores.md).
- **Symptom:** After five lost consensus logs, the three validators that held an acknowledged payment were paused for 3 s just after the seventh consent. All four runs discarded the payment.
- **Cause:** A bank chose its root 2 s after the seventh consent, whether or not the other banks' signatures had reached it.
- **Fix:** Each bank requests a store report with signatures from all seven, and waits for each. No timer remains. The reports name heights, so the limit of 512 uncertified checkpoints is gone too.
- **Cost:** A new request between validators, which 0.2.0 does not answer, so a restart needs this version at all banks.
- **Test:** `keeps_a_payment_whose_three_holders_get_signatures_late` and `keeps_a_payment_whose_three_holders_report_late`.
