# A statement booked money by its absorption, and called the result complete

- **Found by:** a model testing statements and seizures (`statement_totals_count_payment_in_wrong_period.sh`, `statement_loses_money_between_subaccounts.sh`, `statement_omits_payment_absorbed_months_later.sh`), and one testing the pages.
- **Symptom:** a payment was received on the day of the sync, a transfer between subaccounts lowered the closing balance, a payment between two accounts of one statement had only its debit, and a seizure was two debits or none. Every figure was "complete", and only the page named any limit.
- **Cause:** a balance was the sum of the wallet's states, and each format added up and labelled the rows itself.
- **Fix:** a balance is [what the account owns](../../statement-accounting.md#what-a-balance-is). One function gives the totals, each figure is a lower bound, and every format lists the gaps, among them the end of the traced months.
- **Cost:** the labels, the order of the rows and two CSV columns change. A statement reads all earlier seizure orders, and not only those of its period.
- **Test:** `counts_money_from_its_payment_until_its_seizure`, `agrees_with_the_model_over_months_with_a_late_key` and `tests/browser/test_statements.py`.
