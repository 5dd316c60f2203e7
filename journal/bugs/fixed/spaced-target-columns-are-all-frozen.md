# Columns that only spaces separated all became targets

Status: fixed

A model testing court orders pasted a table of senders and recipients that was aligned with spaces. Both columns became targets without a question.
So did those of a comma-separated file whose lines ended in a semicolon.

**Cause.** A cell may hold several targets, so an unsplit line was one column. The semicolon won as the delimiter, although it split off only an empty cell.

**Fix.** A delimiter that never separates two values ranks last. If half of a column's cells have several targets in a line, the list needs
a selection, as the same list with commas does. A first version counted only rows without another cell, and a second model found that a row number defeated it. We did not split at spaces: headings contain spaces too, so the columns could get wrong names.

**Tests.** `requires_selection_among_columns_that_no_delimiter_separates` and `ignores_another_delimiter_at_the_end_of_each_line`. Both failed without the fix.
