# `mailbox init` and `relay init` replaced restored keys

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** In a directory with restored keys and no settings, `init` wrote a new signing key and TLS key.
- **Cause:** Only the settings file counted as an existing service.
- **Fix:** Both commands keep each key that exists.
- **Test:** The case `mailbox_init_overwrites_restored_signing_key`.
