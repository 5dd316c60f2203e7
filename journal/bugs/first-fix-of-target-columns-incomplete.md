# The first fixes for unseparated and shifted columns were incomplete

Status: fixed

A model testing those fixes reported three faults, which their entries describe:

- [Unseparated columns](spaced-target-columns-are-all-frozen.md) still became targets if a row had any other cell.
- A [shifted row](shifted-csv-row-freezes-other-column.md) still gave its sender in five forms of the file.
- Rows that only ended in a comma were called shifted. That was a regression.

**Tests.** The two tests of those entries have the new forms, and failed with the first fixes.
