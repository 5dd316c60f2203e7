# The upgrade discards a deposit that 0.2.0 had stored

Status: fixed

- **Found by:** a model testing the upgrade.
- **Symptom:** Release 0.2.0 credited `CASH 1/23`, and stored `CASH 123` for another customer while its worker was down. After the upgrade, the second was never credited.
- **Cause:** The console applied this version's wider rule on separators to two rows that the release had accepted as two references.
- **Fix:** Another of the console's own rows excludes a stored deposit only if both have the same punctuation between digits, or the same account and amount. This version stores no such pair, so new deposits are not affected.
- **Limits:** The wider rule still applies against a deposit that was read from the ledger, because a second console may have credited it. So do look-alike letters, as in [the earlier fix](refused-deposits-keep-release-ids.md).
- **Cost:** None.
- **Test:** `credits_stored_references_that_release_0_2_0_distinguished`.
