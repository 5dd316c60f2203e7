# A payout that a released file has is returned or settled, and paid twice

Status: fixed

- **Found by:** a model testing the pages in a browser, and one reading the history.
- **Symptom:** Nothing named the file, and a second download had the same `MsgId` with other payouts. A rejected file could not be replaced.
- **Cause:** The console stored neither a file's payouts nor the files of other databases.
- **Fix:** It stores both, names the file, and needs its `MsgId` as the confirmation. A file is released again only unchanged, and `--replace` moves its payouts into a new one. [The design](../../payout-files.md) has the options.
- **Cost:** A program that returns an exported payout must pass `unpaid_file`.
- **Test:** `treasurer_mistakes_lose_or_repeat_payouts.sh`, `puts_no_payout_into_two_files`, `test_treasurer_downloads_valid_files`.
