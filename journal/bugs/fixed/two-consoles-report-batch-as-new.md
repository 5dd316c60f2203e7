# Two consoles both report the deposits of a batch as new

Status: fixed

- **Found by:** a model testing the books.
- **Symptom:** A core banking system would debit its customer twice.
- **Cause:** The ledger answers both submissions with one certificate, which each console took for its own.
- **Fix:** A batch compares each certificate with its own signature, as a single deposit does.
- **Cost:** None.
- **Test:** `two_consoles_report_batch_as_new.sh`.
