# A payroll pays another column if a shifted row has the form of a valid one

Status: fixed by [the confirmation of ambiguous files](../../ambiguous-input.md), which replaces the rules and tests below

**Found** by a model testing payrolls. Under `payee,name,gross,amount`, the only row `B,Doe, John,3000` has an unquoted comma and no amount. It pays 3,000.
So do `B,Doe,John,3000,2000` under five headings, and `B,Doe,1,250.00,950` pays 250.00 if the other rows have gross amounts such as `900`.

**Cause.** An unquoted delimiter adds a cell, and an omitted last cell removes one. The row then has the header's width, and [no other row contradicts it](payroll-divided-name-adds-no-cell.md).
The wallet pays what a spreadsheet displays under `amount`, but not what the author meant.

**Why it is not fixed.** Each such file is also a valid one, apart from headings that the wallet ignores: a last name, a first name and an amount, or hours, an amount and a reference.
No rule on cells can refuse one and pay the other. Refusing every CSV file with a column between the payee and the amount would end the bug, and refuse most payrolls.
Refusing on one sign [was tried](payroll-title-refuses-valid-file.md), and refused valid files.

**Workaround.** Use XLSX, quote values, or put the amount directly after the payee. A total row also reveals the shift.

**Test.** `known_issue_refuses_a_shifted_row_that_has_the_form_of_a_valid_row`.
