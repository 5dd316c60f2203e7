# A payment that a withdrawal found was never reported

Status: fixed

- **Symptom:** `pay` and `withdraw` sync when funds are short. No later `sync` listed what they found, and `receive` called such a payment already received.
- **Cause:** Only the `sync` command marked new entries as unreported.
- **Fix:** Crediting a note marks its entry, whichever command does it. The wallet also remembers which of those it found outside a restore, so `receive` tells them from payments that another copy has received.
- **Test:** `reports_once_each_payment_that_a_withdrawal_has_found`.
