# An unquoted comma made a payroll pay another column

Status: fixed

A model testing payrolls wrote the name `Doe, John` without quotation marks, under the header `payee,name,gross,amount,note`, and left the note empty.
The wallet paid the gross amount.

**Cause.** The check for excess cells compared the last cells that are not empty, so the empty note absorbed the shift.

**Fix.** If other columns lie between the payee and the amount, a row with a number after its amount is refused in these cases. Refusing every wide row would refuse files that end each row with a delimiter.

| The row | Example under `payee,name,gross,amount,memo` |
|---|---|
| Is wider than the header, and the number in its amount could belong to an earlier column | `A,Doe,John,100.00,80.00,` |
| Has a space after a delimiter up to its amount, but not after every delimiter | `A,Doe, John,100.00,80.00` |
| Has a divided number, or text where another row has a number. It is also wider than that row, or its memo is an amount with decimals. | `A,Doe,1,234.50,980.00` |

Two earlier versions compared only widths. A second model showed that they missed rows that omit an empty last cell, and [refused valid files](payroll-title-refuses-valid-file.md).

**Limit.** A row that is as wide as the header and all others, and has none of these signs, is also what a spreadsheet writes for other values. It is paid as written.

**Test.** `refuses_a_record_whose_shift_an_empty_last_column_hides` and `refuses_a_shifted_record_of_any_width`, which failed without the fix.
