# `key backup` saved a damaged decryption key or approval key

Status: fixed

A model testing the fixes flipped a bit in each, and the backup succeeded. This is the part that [the first fix](key-backup-saves-damaged-keys.md)
left.

**Cause.** Secret files had no checksum, and only the ledger has the current public halves of these two keys.

**Fix.** Version 2 of the secret file has a checksum, which every reader verifies. Files of the releases are not rewritten: that would give a
checksum to a key that is already damaged, and leave a copy of a decryption key in freed blocks. A backup compares them with the ledger instead.
If the validator does not answer in 10 s, nothing can check them; the backup is written and says so. `key restore` compares seeds, because one key
can now be in files of two versions.

**Tests.** `backs_up_no_damaged_key_and_no_temporary_copy`, and `opens_all_data_of_the_second_release` for the released files. Both failed without the fix.
