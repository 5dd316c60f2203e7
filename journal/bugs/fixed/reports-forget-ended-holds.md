# Reports forgot what an ended hold had caught

- **Found by:** a model testing the pages.
- **Symptom:** after a hold had expired or been seized, its report said only that it had ended, and that no bank accepts a payment of held money. The report of its balance order was an empty table.
- **Cause:** both read the ledger's active holds.
- **Fix:** a console stores what each hold has caught when it decrypts a balance, and derives a hold's end and its seized total from the committed lifts and seizures. A balance that nobody asked for while the hold lasted stays encrypted.
- **Cost:** one table in `records.sqlite`. A page with ended holds reads the lifts and seizures of its accounts.
- **Test:** `test_holds_and_seizes_an_amount` in `tests/browser/test_holds.py`.
