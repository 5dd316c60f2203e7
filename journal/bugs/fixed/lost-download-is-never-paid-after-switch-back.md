# A lost download is never paid after a switch back

Status: fixed

- **Found by:** a model testing the books.
- **Symptom:** A file never reached the payment system, the standby exported an overlapping period, and the first console counted the file's payouts as paid.
- **Cause:** The console took an anchored file for a delivered one.
- **Fix:** Another database's period reopens the payouts of own files too. An empty period is anchored if it overlaps another database's file.
- **Cost:** A treasurer who starts too early at a standby makes those payouts uncertain at the first console.
- **Test:** `lost_download_is_never_paid_after_switch_back.sh`.
