# A repeated payout conflicts with its own request of 0.3.0

Status: fixed

- **Found by:** a model testing the upgrade.
- **Symptom:** `pay-out` failed with `conflict` if the IBAN had spaces.
- **Cause:** The stored beneficiary was compared with its canonical form.
- **Fix:** A payout is compared by its withdrawal alone.
- **Cost:** None.
- **Test:** `completes_each_interrupted_payout_once`. The original case, `repeated_payout_conflicts_after_upgrade.sh`, needs release 0.3.0.
