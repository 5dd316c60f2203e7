# A payroll paid 12.00 for an unquoted `12,50` before an omitted name

Status: fixed by [the confirmation of ambiguous files](../../ambiguous-input.md), which replaces the rules and tests below

**Found** by a model testing payrolls, under the header `payee,amount,name`.

**Cause.** A row as wide as the header was taken as written, unless the second part was in the memo or the currency.

**Fix.** Such a row is taken as written only if all records are as wide as the header.

**Limit.** A rectangular file equals a valid one with a column of numbers, such as `payee,amount,hours`, and is paid as a spreadsheet displays it.

**Test.** `refuses_a_divided_amount_in_a_ragged_file`.
