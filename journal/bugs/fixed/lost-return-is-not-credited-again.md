# A busy console stops submitting a lost return

Status: fixed

- **Found by:** a model testing restarts.
- **Symptom:** After lost blocks, half of the returns stayed pending until the console restarted.
- **Cause:** A return that ran before its lost payout note got the error of a discarded one, which ends its job.
- **Fix:** That error is temporary while the return is still stored.
- **Cost:** None.
- **Test:** `lost_return_is_not_credited_again.sh`.
