# An unusable `committees.bin` stopped a relay or a mailbox host

Status: fixed

- **Found by:** a model reviewing an earlier fix.
- **Symptom:** The service exited with status 78, after which systemd does not restart it. A change that an all-bank restart has lost takes the same path once the service has the new `network.json`. No release had this.
- **Cause:** The start required a file whose content the banks can send again.
- **Fix:** The start ignores such a file, and the service replaces it.
- **Test:** The case `saved_committees_prevent_service_start`, with a damaged file.
