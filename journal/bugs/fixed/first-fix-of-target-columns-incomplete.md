# The first fixes for unseparated and shifted columns were incomplete

Status: fixed

A model testing those fixes reported three faults, which their entries describe:

- [Unseparated columns](spaced-target-columns-are-all-frozen.md) still became targets if a row had any other cell.
- A [shifted row](shifted-csv-row-freezes-other-column.md) still gave its sender in five forms of the file.
- Rows that only ended in a comma were called shifted. That was a regression.

A third model found that the second fix for shifted rows missed three forms that the first had refused: all rows shifted into an empty last column, three
columns of accounts, and a first row with a remark. The rule now uses both the header and the other rows.

**Tests.** The two tests of those entries have the new forms, and failed with the first fixes.
