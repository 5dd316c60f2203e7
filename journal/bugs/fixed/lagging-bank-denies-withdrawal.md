# A console that is cut off denies a withdrawal

Status: fixed

- **Found by:** a model testing the books.
- **Symptom:** `pay-out` answered `not_found`, and the list of unpaid withdrawals was empty.
- **Cause:** These answers used the two-second wait of a report, which states its time.
- **Fix:** The list, and every `not_found` of the books, need a current ledger.
- **Cost:** Without a quorum, the list of unpaid withdrawals is unavailable.
- **Test:** `lagging_bank_denies_withdrawal.sh`.
