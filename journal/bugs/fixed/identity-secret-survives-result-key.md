# A new result key after a restore keeps the old identity secret

Status: fixed

**Found.** A model testing key replacements decrypted a new customer's record with a backup from before the replacement.

**Cause.** The database had one identity secret. The rotation kept it in a restored database, which still needed it, and
nothing renewed it afterwards. The old backup and the old result key therefore opened every later record.

**Fix.** The database keeps every secret that it has had, and tries each to recover a record. Every rotation, also of a restored
database, derives the secret for later registrations from a root secret in the database and the new result key.

**Failed attempt.** The first fix drew the new secret at random. No backup had it until the next one, so a lost machine
[lost identity records](identity-lost-between-result-key-and-backup.md).

**The finder's script is wrong, and fails with this fix.** It restores the old console backup with a key backup from after the
proposal, which has the staged new result key, and expects the later record to stay unreadable. An operator who follows the guide
has exactly these two backups between steps 2 and 5 of a key replacement, and runs the same commands after losing the machine. The
guide promises that operator the record. No design can both recover and withhold it from the same inputs. The new result key is
not an old secret: it opens the live databases, every new backup and the bank's results.

**Rejected design.** The proposal could store a random secret in the database, and step 2 could require a console backup too.
That script would pass, because its console backup precedes the proposal. But a restore of any earlier backup, or a skipped
backup, would lose records again. It would only stop someone who has the current result key and no current database.

**Cost.** A console backup of any age, with its own result key and the current one, opens the current records. After a theft
of a console backup and its key, the new result key alone protects them.

**Test.** `old_backup_recovers_later_record_only_with_new_result_key` and its `_after_restore` variant replace the script. They
try every 32-byte value of the old backup, every old console key and their derivations on a later registration from another bank's
ledger. None recovers it, nor do the new keys alone. The live database does, and so does the old backup with the new result key.
Both tests fail if the rotation omits the renewal, omits it for a restored database, or derives the secret from the old key.
