# A seizure could pay its own debtor

- **Found by:** a model testing the pages in a browser.
- **Symptom:** with the debtor's account as the court's, the seizure committed without a warning, and so released the hold.
- **Cause:** only the registration of the court's account was checked.
- **Fix:** such a row is invalid at the entry, and every approver checks it again. No console can recognize another account of the same person.
- **Test:** `executes_a_batch_once_and_refuses_a_seizure_of_missing_money`, and `test_holds_and_seizes_once_for_a_repeated_form` in the browser.
