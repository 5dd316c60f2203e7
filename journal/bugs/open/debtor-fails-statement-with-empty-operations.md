# A debtor can make a statement fail

- **Found by:** a model reading the journal. It is not reproduced at full size.
- **Symptom:** a statement fails with a request to split it if its accounts have over 500,000 operations in the period. Empty operations count, and the pages and the command cannot split one day.
- **Cause:** custodians and consoles keep a whole trace in memory, and cannot tell an empty operation without decrypting it.
- **Why it stays:** ending the statement at the limit would let a debtor hide the rest of a day behind a flood. The fix is to trace and attest a period in parts, which changes the bundle. The operator API takes a period in milliseconds, so a bank can split any day with it.
- **Test:** `known_issue_debtor_fails_its_statement_with_empty_operations`, which gives the selection of operations that count, and runs no ledger.
