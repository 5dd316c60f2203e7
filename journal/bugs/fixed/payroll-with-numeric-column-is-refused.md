# No total confirms a payroll with invoice numbers

Status: fixed

**Found.** A model reviewing the fixes to payrolls wrote 40 rows of `payee,name,amount,memo` with numbers as memos. The wallet refused them with any `--expected-total`, whereas 0.4.0 went on to compare the total.

**Cause.** Each memo can be a displaced amount. Among 2^40 combinations of such errors, some [cancel out](payroll-errors-cancel-in-total.md) by chance.

**Fix.** If no payment has fewer cells than the header, the file's writer omits none, so a stray delimiter makes its row wider. With more than 8 doubtful rows, only wider ones are then combined. The total is still required.

**What the total cannot show.** In such a file, several rows that each have a stray delimiter, each lack their last cell, and whose errors add up to exactly 0. Nothing tells that file from an ordinary one. A file with short rows and many doubtful ones is still refused, and must be saved as XLSX.

**Test.** `pays_many_complete_rows_with_a_number_after_the_amount`.
