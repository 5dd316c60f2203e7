# The resharing procedure makes a backup of the key that it retires

Status: fixed

- **Found by:** a model that compared the guides with the known issues.
- **Symptom:** `key propose` requires a backup that contains the new decryption key. That backup also has the old key, and outlives its deletion unless the operator destroys it.
  Old dealings stay on the ledger, so five such backups and their passphrases decrypt every payment.
- **Cause:** `key backup` saves every key on the machine, and the bank needs the old key until the resharing is complete.
- **Fix:** A backup has only the newest decryption key, and names the one that it omits. The backup from before `key generate` has the old key until the resharing ends. No program can destroy that copy, so the operator still does.
- **Rejected:** A second file for the outgoing key would be one more copy to destroy.
- **Test:** `backs_up_only_the_newest_decryption_key`.
