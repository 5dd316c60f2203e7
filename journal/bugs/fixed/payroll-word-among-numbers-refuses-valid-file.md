# A valid payroll with a word in a column of numbers was refused

Status: fixed

**Found** by a model testing [the check for divided values](payroll-divided-name-adds-no-cell.md). With `salaried` as one row's hours, it refused files with padded cells, with a delimiter at the end of each row,
or with tabs and an omitted memo. A ragged file with the memo `INV 10.42` was refused too.

**Cause.** Padding was judged by row, so one quoted or unpadded cell made the other spaces look like prose. Any width other than the header's counted as a sign. Any three capitals counted as a currency code.

**Fix.** A space is padding if the row's amount has one, and so has the column's heading or one of its numbers. A row that is no wider than any other and ends at its amount is not suspect for its width,
unless it is comma-separated and could have omitted a cell. Only the ledger's code and five common ones make a number an amount.

**Cost.** A ragged comma-separated file with `B,Bob,salaried,70.00` is still refused, because that row has the form of `B,Doe,John,3000` without an amount. The error gives the remedy.
A shifted row whose own amount has another currency's code is refused only if it has another sign.

**Test.** `reads_padded_cells_and_regular_rows`.

The rules that guessed whether cells had shifted, and their tests, were later replaced by [the confirmation of ambiguous files](../../ambiguous-input.md#tests).
