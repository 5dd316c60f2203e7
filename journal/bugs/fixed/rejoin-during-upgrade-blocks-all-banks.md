# `recovery rejoin` during the upgrade made all banks wait

Status: fixed

- **Found by:** a model reading the upgrade.
- **Symptom:** Not seen in a run.
- **Cause:** The command removed the consent that the upgrade's restart needs from all seven banks.
- **Fix:** It keeps that consent. It forgets a signed root, so that a bank whose peers have completed the restart still observes first.
- **Test:** `keeps_only_the_consent_to_the_upgrade_after_rejoin`.
