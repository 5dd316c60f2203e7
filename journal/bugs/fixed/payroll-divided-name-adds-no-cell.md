# A payroll paid the gross amount of a shifted row that had no extra cell

Status: fixed

**Found** by a model testing payrolls. Under `payee,name,gross,amount,note`, the row `B,Doe, John,3000,` has an unquoted comma and no amount. It paid 3,000.

**Cause.** [The check for shifted rows](payroll-shifted-row-pays-other-column.md) needed a row that is wider than the header, or a second amount after the first. A row that omits its last cell
has neither. The same held for `B,Doe, John,3000,2000` among rows with a note, because all rows then have the header's width.

**Fix.** A row is refused if it shows two of three signs between its payee and its amount:
- A word follows a space.
- A word is in a column that has numbers in most rows.
- The file is ragged, and the cell after the amount is empty or no prose. A second model showed that `#N/A` or `50 USD` there was paid too.

Each sign alone [has refused valid files](payroll-title-refuses-valid-file.md). The error names the word and the row.

**Cost.** A ragged comma-separated file with a word such as `salaried` in a column of hours is refused, until each row has the header's width. `n/a` is accepted.

**Limit.** A shift with at most one sign is [an open bug](payroll-shifted-row-resembles-valid-row.md). Later fixes added [signs](payroll-split-gross-amount-is-paid.md) and [exceptions](payroll-word-among-numbers-refuses-valid-file.md).

**Test.** `refuses_a_divided_text_that_adds_no_cell`, all of whose files were paid without the fix, `refuses_a_divided_text_before_an_invalid_amount` and `reads_texts_that_no_delimiter_has_divided`.

The rules that guessed whether cells had shifted, and their tests, were later replaced by [the confirmation of ambiguous files](../../ambiguous-input.md#tests).
