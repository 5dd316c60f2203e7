# A standby that got only the new result key credited a deposit again

Status: fixed

- **Found by:** a model testing backups and keys.
- **Symptom:** The operator copied `result.key` to the standby after its replacement had committed. The standby started, and credited a reference that the first console had credited.
- **Cause:** Deposit ids derive from the hashing key of the first result key. Without `hashing.key`, the standby derived one from the new result key, and nothing compared it with the databases.
- **Fix:** The content database already names its hashing key. A console that lacks that key exits with status 78. A replacement of the result key clears the name, because it is the remedy for a lost hashing key.
- **Cost:** After a replacement of the result key, the console indexes the orders' targets again in the background. A standby that starts with no backup at all has nothing to compare, and [asks for a confirmation](standby-without-backup-credits-again.md).
- **Test:** `starts_without_its_hashing_key_only_after_a_replacement`, extended after the case `standby_with_copied_result_key_credits_deposit_twice`.
