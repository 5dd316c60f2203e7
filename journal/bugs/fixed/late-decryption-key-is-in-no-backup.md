# `key status` called a resharing complete that had not replaced the bank's key

Status: fixed

- **Found by:** a model testing backups and keys.
- **Symptom:** A bank's new decryption key committed after the resharing. `key status` showed the new epoch and no unused key, so the operator destroyed the only backup of the key in use.
- **Cause:** A key that only awaited the next resharing counted as used.
- **Fix:** Only the key of the current epoch counts as used, and the status asks for a further resharing.
- **Rejected:** Putting the outgoing key into new backups. Five forgotten copies would then decrypt everything for ever, whereas one lost share is replaced by a resharing.
- **Test:** The case `late_decryption_key_is_in_no_backup`.
