# An unquoted comma made a payroll pay another column

Status: fixed

A model testing payrolls wrote the name `Doe, John` without quotation marks, under the header `payee,name,gross,amount,note`, and left the note empty.
The wallet paid the gross amount.

**Cause.** The check for excess cells compared the last cells that are not empty, so the empty note absorbed the shift.

**Fix.** If any payment row has more or fewer cells than the header, and a column lies between the payee and the amount, no row may have another amount to the right of its own, or be
wider than both the header and another row. A number counts even if it is negative, unrounded or in another currency: a model showed that such a row otherwise paid its gross. Files that end each row with a delimiter or omit empty memos are still paid.

Three earlier versions judged each row by its width, by text where others have numbers, and by a space after a delimiter. Models showed that each missed rows, such as those that omit an empty last cell or
have `EUR 980`, and [refused valid files](payroll-title-refuses-valid-file.md).

**Cost.** A ragged file with a column such as a tax or a numeric memo after the amount is refused, until each row has the header's width.

A shift that an omitted cell absorbs was [a separate bug](payroll-divided-name-adds-no-cell.md).

**Test.** `refuses_a_ragged_file_whose_amount_may_be_shifted`. Most of its files were seen to be paid by an earlier version. `refuses_a_shifted_row_whose_own_amount_is_invalid` failed while only valid amounts counted.

The rules that guessed whether cells had shifted, and their tests, were later replaced by [the confirmation of ambiguous files](../../ambiguous-input.md#tests).
