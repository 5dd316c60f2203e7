# A faulty set-up can go unreported

Status: open

- **Found by:** models testing the operator's tools, and one comparing the code with its libraries.
- **Symptom:**
  - A relay is ready with another certificate than its entry has, because `find_problem` compares only the name. By reading, so is a host.
  - A console with an unknown `TZ` or an unlisted result key exits with status 1 instead of 78, so systemd restarts it without end.
  - Without the mount of `/var/backups/septet`, backups go to the console's own disk, and no alert has the age of the last one (only read).
  - A host refuses PostgreSQL's usual self-signed certificate with `CaUsedAsEndEntity` (seen by hand).
- **Lead:** Compare the served certificate, use `ConfigurationError`, and export the last backup's time.
- **Test:** `tests/cases/relay_is_ready_with_unlisted_certificate.sh` and `tests/cases/console_with_unknown_time_zone_restarts_forever.sh`, expected to fail.
