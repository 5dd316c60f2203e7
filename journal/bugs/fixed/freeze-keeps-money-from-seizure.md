# A freeze kept a deposit from a seizure and a statement

- **Found by:** a model testing statements and seizures.
- **Symptom:** a frozen account with a public deposit of 1,000.00 had caught 0.00, and its statement was a "complete" 0.00.
- **Cause:** the tracer read only absorbed notes, and a frozen wallet absorbed nothing.
- **Fix:** the tracer finds [unabsorbed deposits and proceeds](../../statement-accounting.md#which-notes-count) by their public tag. A frozen wallet absorbs all its notes by sweeps in each sync.
- **Cost:** a tracer makes one more query for each account, and reads the account's operations since its first deposit in the traced months. A frozen wallet downloads the sweep circuit's key, and banks can attribute its sweep to a shop or a frozen account.
- **Test:** `tests/cases/frozen_deposit_escapes_statement_and_seizure.sh`, `counts_unabsorbed_deposits_and_what_a_held_account_pays_itself` and `sweeps_all_notes_of_a_frozen_account_in_a_sync`.
