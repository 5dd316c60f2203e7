# Common systems refuse the ISO 20022 files

Status: fixed

- **Found by:** a model checking assumptions about formats.
- **Symptom:** A payout file mixed SEPA payments with others and had no service level, and a public reader failed on a statement without `Stmt/CreDtTm`.
- **Cause:** The files were checked only against the schemas.
- **Fix:** SEPA payments have their own `PmtInf`, the bank's name has at most 70 characters, and a statement has that element. No payment system was available to try the file.
- **Cost:** A program must read every `PmtInf`. A file of 0.4.0 that is downloaded again has the same payments in the new layout.
- **Test:** `separates_sepa_payments_from_others`, `writes_a_statement_as_camt053_only_if_it_balances`. The original cases are `payout_file_mixes_sepa_and_other_payouts.sh` and `camt_statement_fails_in_common_importer.sh`.
