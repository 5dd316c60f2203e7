# Lists and searches misjudge some inputs

Status: open

- **Found by:** a model [reviewing their fixes](../../list-fixes-review.md).
- **Symptom:**
  - A heading of several words above an empty column, a logo, or a formula's result with under 15 digits can keep a court from signing a batch.
  - A payroll's total [confirms errors that add up to 0](../fixed/payroll-with-numeric-column-is-refused.md) in rows that each have a stray delimiter and lack their last cell.
  - A company without a legal form is compared like a person, so a match can lack a middle word.
- **Evidence:** Only read, and not reproduced.
- **Test:** None.
