# `lost+found` made a validator advise deleting its log

Status: fixed

- **Found by:** a model testing a deployment.
- **Symptom:** A validator did not start with `lost+found` in its `consensus` directory.
- **Cause:** The runtime's storage refuses every entry that is not one of its files, and we reported that as corruption.
- **Fix:** The error names the cause and says to keep the segments. The refusal stays, because it is the library's: mount a volume at `data/validator`, or move `lost+found` away.
- **Test:** `advises_deletion_only_for_corruption`.
