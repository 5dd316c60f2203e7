# A wallet's work and records grow with its age

Status: open

- **Found by:** models reading the journal and the history, and one testing overload.
- **Symptom:**
  - A restore needs a cover for each operation, so a history of months takes far longer than the target of 30 s (calculated).
  - A sync searches from its last scan, which after a week at 3,000 payments/s is 217 directories at three banks (calculated).
  - A person's wallet absorbs its notes one by one. One that got 130 payments/s absorbed nine a second, and its payers got `mailbox_full` (seen once).
  - `records.sqlite` never shrinks.
- **Lead:** Scan only after a sign of another copy, let every wallet sweep a backlog, and delete expired requests. Paid ids must stay.
- **Test:** None.
