# `relay init` and `mailbox init` published a certificate for another host

Status: fixed

- **Found by:** a model reviewing an earlier fix.
- **Symptom:** An operator deleted the settings and repeated `init` with a corrected URL. The entry for the banks had the new URL and the old certificate. No release had this.
- **Cause:** `init` [keeps restored keys](service-init-overwrites-restored-keys.md), and did not compare their certificate with the URL.
- **Fix:** It verifies the name as a client does, and otherwise fails with the remedy.
- **Test:** The case `service_init_keeps_certificate_of_another_host`.
