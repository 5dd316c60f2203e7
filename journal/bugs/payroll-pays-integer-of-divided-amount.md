# A payroll paid 12.00 for an unquoted `12,50` before an omitted name

Status: fixed

**Found** by a model testing payrolls, under the header `payee,amount,name`.

**Cause.** A row as wide as the header was taken as written, unless the second part was in the memo or the currency.

**Fix.** The row is also refused if any other row has a word in that column.

**Limit.** If no row has one, the file equals a valid one with a column of numbers, such as `payee,amount,hours`, and is paid as written.

**Test.** `refuses_decimals_in_a_column_of_text`, which failed without the fix.
