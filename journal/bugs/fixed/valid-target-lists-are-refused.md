# Valid target lists were refused for a missing sender or for commas in titles

Status: fixed

**Found** by two models testing court orders. A row without a sender was called shifted if rows ended in a comma or omitted an empty note. A list with semicolons or tabs had no valid
target if each row and two titles had a comma.

**Cause.** [The check for shifted rows](shifted-csv-row-freezes-other-column.md) took a row's width and a missing sender as proof. The delimiter was the one that split the most rows, so two titles outvoted the header.

**Fix.** Without a later target, text beyond the header or a space after a delimiter, a row is shifted only if it is wider than one with a sender, and has text other than a placeholder there. A semicolon,
tab or bar is the delimiter if it alone splits the row directly above those that commas also split, and those are most rows. A third model showed that a first version accepted a shifted row with text beyond the header,
and took a title or the second line of a quoted cell for that header.

**Limit.** If every row is wider than the header and has two targets, the first in the selected third or later column, the rows are still reported. They equal those of a list whose names all have
an unquoted comma. The message now also says to give each row as many cells as the header.

**Test.** `reads_a_wide_list_row_without_a_sender` and `selects_the_delimiter_of_the_header_despite_commas_in_titles`, which failed without the fix.

The rules that guessed whether cells had shifted, and their tests, were later replaced by [the confirmation of ambiguous files](../../ambiguous-input.md#tests).
