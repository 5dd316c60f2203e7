# An unquoted comma made a payroll pay another column

Status: fixed

A model testing payrolls wrote the name `Doe, John` without quotation marks, under the header `payee,name,gross,amount,note`, and left the note empty.
The wallet paid the gross amount.

**Cause.** The check for excess cells compared the last cells that are not empty, so the empty note absorbed the shift.

**Fix.** A row with more delimiters than its header is refused if another column lies between the payee and the amount, and a cell after them resembles an amount.
So is a row that is only wider than the others, if it has text where they have a number. Refusing every wide row would refuse files that end each row with a delimiter.
A second model found that the first version missed the latter form, and took a memo such as `May 2027 salary` for an amount.

**Test.** `refuses_a_record_whose_shift_an_empty_last_column_hides`, which failed without the fix.
