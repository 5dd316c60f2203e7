# A certificate that 0.3.0 lost can still halt validators

Status: open

- **Found by:** a model, as the limit of [an earlier fix](../fixed/certificate-lost-before-upgrade-halts-validators.md).
- **Symptom:** A restart under 0.3.0 or earlier lost a certified block, and the committee has not changed since. A bank that shows its certificate halts its peers if five clocks were fast when that block was made, or if it shows it during a later all-bank restart.
- **Cause:** Such a restart has no link, so only the blocks' times tell a lost certificate from a fork.
- **Workaround:** Replace any bank's key before the upgrade, which ends the certificate's epoch.
- **Test:** `known_issue_ignores_the_lost_certificate_of_fast_clocks` has the first case.
