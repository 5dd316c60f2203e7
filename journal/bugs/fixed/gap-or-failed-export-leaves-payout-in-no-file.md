# A gap between periods, or a failed export, leaves a payout in no file

Status: fixed

- **Found by:** a model testing the pages in a browser, and one reading the history.
- **Symptom:** A payout between two periods, or in a period whose export had timed out, was in no file, while the books showed nothing unpaid.
- **Cause:** Files were queries by time, and the console did not store which it had released.
- **Fix:** A file takes every earlier payout that no file has. A file that was never released blocks the next one. The form starts at the last file's end, names the time zone, counts the waiting payouts, and keeps its input after an error. [The design](../../payout-files.md) has the options.
- **Cost:** None.
- **Test:** `treasurer_mistakes_lose_or_repeat_payouts.sh`, `test_treasurer_downloads_valid_files`.
