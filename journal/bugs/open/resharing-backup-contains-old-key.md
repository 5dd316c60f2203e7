# The resharing procedure makes a backup of the key that it retires

Status: open

- **Found by:** a model that compared the guides with the known issues.
- **Symptom:** `key propose` requires a backup that contains the new decryption key. That backup also has the old key, and outlives its deletion unless the operator destroys it.
  Old dealings stay on the ledger, so five such backups and their passphrases decrypt every payment.
- **Cause:** `key backup` saves every key on the machine, and the bank needs the old key until the resharing is complete.
- **Fix:** None yet. [The guide](../../../docs/key-management.md#resharing) tells the operator to make a new backup afterwards, and to destroy this one. A backup that omits the outgoing key would remove that step.
- **Test:** None.
