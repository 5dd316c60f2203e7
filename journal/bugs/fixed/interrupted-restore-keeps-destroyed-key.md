# An interrupted `key restore` left a copy of the decryption key

Status: fixed

A model testing the operator's procedures killed the command before a rename. The temporary file survived the key's destruction, and entered later
backups.

Destroying a decryption key now first destroys the temporary files with its content, and backups and restores leave such files out. `O_TMPFILE` cannot
replace an existing name, and would not have removed the copies that exist already.

Test: `backs_up_no_damaged_key_and_no_temporary_copy`.
