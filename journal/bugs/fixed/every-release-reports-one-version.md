# Every release reported version 0.1.0

Status: fixed

- **Found by:** a model testing the upgrade.
- **Symptom:** `septet --version`, the startup log and the Debian package of 0.1.0, 0.2.0 and this code all said 0.1.0, so an operator could not check that every bank had upgraded.
- **Cause:** Nobody changed the workspace's version at a release.
- **Fix:** It is 0.3.0, and a test compares it with the changelog.
- **Test:** `reports_the_newest_version_of_the_changelog`.
