# An unquoted comma made a sender the target

Status: fixed

A model testing court orders selected the column `Recipient` of a CSV file in which one name was `Doe, John`, without quotation marks. That row gave
its sender, and was not reported as invalid.

**Cause.** Lists, unlike payrolls, never compared a row's width with the header's.

**Fix.** A text row is invalid if it lacks a target in a preceding column of targets, and is wider than the header or than a row that has one. If all rows are shifted, their
width and a target after the selected column show it. A first version compared each row with the header only. A second model showed that it missed rows with an empty recipient, and refused
rows that merely ended in a comma.

A third model found rows that are as wide as the others, that have two senders, or that alone have one. A space after only some of a row's delimiters, up to the selected column, now also
marks it, if it is wider than the header, or lacks a preceding target and has a later one. Without that space, such a row is read as written.

**Test.** `reports_a_row_whose_cells_an_unquoted_delimiter_has_shifted` and `reports_a_list_row_with_a_delimiter_inside_a_value`, which failed without the fix.

The rules that guessed whether cells had shifted, and their tests, were later replaced by [the confirmation of ambiguous files](../../ambiguous-input.md#tests).
