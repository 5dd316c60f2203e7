# A lost deposit that precedes its lost registration is not credited again

Status: fixed

- **Found by:** the case `console_keeps_state_of_lost_blocks`, under load.
- **Symptom:** A restart lost a registration and a deposit to that account. The customer had 0.00 instead of 50.00 until an officer repeated the deposit.
- **Cause:** The console submits the lost operations concurrently. If the deposit executed first, the ledger refused it with `UnknownAccount`, which the console took for final and ended the job. Only a repetition or the console's next start submitted it again.
- **Fix:** That refusal is temporary, so the job retries. Submitting in the former order would not cover a registration that an officer must enter again.
- **Test:** The case `lost_deposit_precedes_lost_registration`, in which the deposit always executes first.
