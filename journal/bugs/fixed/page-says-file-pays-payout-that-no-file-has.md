# A page says that a file pays a payout which no file can have

Status: fixed

- **Found by:** a model testing the books.
- **Symptom:** A checker settled a payout of 0.3.0 with a free-text beneficiary, and read "Do not pay it by hand".
- **Cause:** The page chose its text from the setting, and not from the payout.
- **Fix:** Every page passes the payout's `is_paid_by_file`.
- **Cost:** None.
- **Test:** `puts_no_payout_into_two_files` reads that page. The original case, `page_says_file_pays_payout_that_no_file_has.sh`, needs release 0.3.0.
