# A shop overwrites a backup on a disk that is mounted after its start

Status: open

- **Found by:** a model [reviewing the shop's backup directory](../../wallet-review.md#remaining-costs).
- **Symptom:** If the backup's disk is mounted while the server runs, the next update replaces the copy on that disk, even if that copy has sales that the shop lacks.
- **Cause:** The server compares the backup directory with the shop only when it starts.
- **Fix:** None yet, and nothing rules one out. Mount the disk before the server starts.
- **Test:** None.
