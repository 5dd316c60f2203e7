# An all-bank restart waited without a message for a bank on 0.2.0

Status: fixed

- **Found by:** a model testing the all-bank restart.
- **Symptom:** With one bank on 0.2.0, every validator logged seven consents and then nothing.
- **Cause:** The root needs the store reports of all seven banks. Version 0.2.0 has no such request, and the poll dropped the error.
- **Fix:** Every 10 s a validator names the banks whose reports are missing, and says that they must run a newer version. The guide says so too. Upgrading that bank completes the restart in the same epoch.
- **Rejected:** Continuing without a report can discard payments that three stores hold.
- **Cost:** None.
- **Test:** `names_the_bank_whose_store_report_is_missing_and_continues_when_it_arrives`.
