# `key backup` saves a damaged decryption key or approval key

Status: open

A model testing the fixes flipped a bit in each, and the backup succeeded. This is the part that [the first fix](key-backup-saves-damaged-keys.md)
left.

Only the ledger has their current public halves, and a backup must work without running banks. A fix needs a new version of the secret file with a
checksum, and a migration. We have not attempted it.

Test: `tests/cases/key_backup_saves_damaged_decryption_key.sh`, which is expected to fail.
