# A held debtor took back what the hold had caught

- **Found by:** models reading the history and the known issues.
- **Symptom:** under a hold, subaccounts 1 to 63 could pay their balances to the account itself. The next balance order then found less, or nothing.
- **Cause:** `Balances::add_trace` added only states, although the specification had a rule for these notes.
- **Fix:** a balance inquiry decrypts and adds those outputs, unless a later operation absorbs them. [The design](../../statement-accounting.md#which-notes-count) has the argument. Notes from before the hold, and a flood of 500,000 operations, are [still open](../open/unabsorbed-payments-escape-courts.md).
- **Cost:** custodians read a held account's operations since its hold, and all banks learn the amounts of those transfers.
- **Test:** `counts_unabsorbed_deposits_and_what_a_held_account_pays_itself`.
