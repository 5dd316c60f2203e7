# Gateway keys lacked the guards of other keys

Status: fixed

- **Found by:** two models, testing backups and clients' requests.
- **Symptom:** `key backup` accepted an empty `gateway.keys` or TLS key, and an export replaced a host's `gateway.key` or `signing.key`.
- **Cause:** Both checks list kinds of key, and lacked these.
- **Fix:** The backup parses both files, and an export replaces neither a file with the header of gateway keys nor one that ends in `.key`.
- **Test:** The case `key_backup_accepts_damaged_gateway_keys`, and `replaces_only_other_exports` for the case `export_overwrites_gateway_key`.
