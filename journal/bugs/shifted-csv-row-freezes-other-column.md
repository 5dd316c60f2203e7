# An unquoted comma made a sender the target

Status: fixed

A model testing court orders selected the column `Recipient` of a CSV file in which one name was `Doe, John`, without quotation marks. That row gave
its sender, and was not reported as invalid.

**Cause.** Lists, unlike payrolls, never compared a row's width with the header's.

**Fix.** A text row that is wider than its header, and has a target to the right of a selected column other than the first, is invalid.
Other wide rows still count, because lists often have remarks without a heading.

**Test.** `reports_a_row_whose_cells_an_unquoted_delimiter_has_shifted`, which failed without the fix.
