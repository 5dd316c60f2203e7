# The pages of orders have small faults

Status: open

- **Found by:** a model testing the pages of 0.4.0 in a browser.
- **Symptom:**
  - Active holds shows a batch's number instead of the row's case, and a lift is recorded under that number. "Ordered total" omits excluded rows.
  - A spreadsheet's date cell is refused as an expiry, and the form's expiry cannot be combined with a file.
  - A routine hold that expires before its turn is accepted, and refused later.
  - "Approved by" is rounded down to the minute.
  - A corrected draft, and a network's first identify order, get "Check that it was not entered twice".
  - Excluded rows and the preview's CSV lack amounts and cases. `K 1/27` finds `K 11/27`, and by reading the cases `1/23` and `12/3` count as one. A maker is not told who can withdraw a published order. A long case number hides the queue's status at 1,024 px.
- **Evidence:** Seen on 0.4.0, and not tried again.
- **Test:** None.
