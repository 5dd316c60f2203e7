# A payroll paid a part of the gross amount of a row that omitted its note

Status: fixed

**Found** by a model testing payrolls. Under `payee,name,gross,amount,note`, the row `B,Bob,1,250.00,950.00` paid 250.00. `B,Doe, John,30.00,20.00` paid 30.00 if all rows had that form,
or if a column such as a staff number followed the name.

**Cause.** [The check for divided values](payroll-divided-name-adds-no-cell.md) knew only divided texts, and in a file with rows of equal width it ignored the cell after the amount.

**Fix.** Each row is compared with the rows in which no delimiter looks like part of a value. It is refused if one of its delimiters does, the cell beside that delimiter does not fit its column,
and a number follows the amount in a column that has none in those rows. For groups of digits, an extra empty cell counts as that number does.

**Cost.** [Some valid files](payroll-refuses-spreadsheet-export.md) are refused. The error gives the remedy. [Some shifts remain undetected](payroll-shifted-row-resembles-valid-row.md).

**Test.** `refuses_a_divided_value_before_a_displaced_amount`.

The rules that guessed whether cells had shifted, and their tests, were later replaced by [the confirmation of ambiguous files](../../ambiguous-input.md#tests).
