# Every hold gave each bank the account's balance and its tracing keys of all months

- **Found by:** a model reading the history and the journal.
- **Symptom:** after a hold, any single bank could fetch the account's tracing keys of all months and its balance, and so see every payment between two held accounts.
- **Cause:** `Order::list_traced_accounts` treated a hold as a balance inquiry, although only a seizure needs a balance.
- **Fix:** only a statement or a balance order traces accounts, so custodians refuse every request for a hold. Execution still records an inquiry id for a hold, because history must replay. A console keeps the balances that it had decrypted for a hold under 0.4.0.
- **Rejected:** releasing the shares once a seizure is drafted. A draft is one bank's word, and a seizure of `all` needs the amount before anyone approves it.
- **Cost:** one more order, with five approvals, between a hold and its seizure. One balance order covers 100,000 accounts.
- **Test:** `releases_no_share_for_a_hold` (custodian), which failed before the fix, `executes_a_batch_once_and_refuses_a_seizure_of_missing_money`, and `tests/browser/test_holds.py`.
