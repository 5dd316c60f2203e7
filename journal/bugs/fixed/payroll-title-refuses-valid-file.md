# A title, a footer or a leading space made a valid payroll invalid

Status: fixed

**Found** by models testing [the check for shifted rows](payroll-shifted-row-pays-other-column.md), which caused it. `Period,2027-01` above the header failed every row with a number after its amount.
After a first fix, so did a cell that starts with a space.

**Cause.** The check guessed from each row's content, and compared it with the narrowest row of the whole file. Any text with a digit and at most three letters counted as an amount, such as `May 2027`.

**Fix.** It applies only if a payment row has another width than the header, and uses the payroll's parser of amounts.

**Test.** `reads_a_rectangular_file_as_it_is` and `reads_a_ragged_file_whose_amount_cannot_be_shifted`.

The rules that guessed whether cells had shifted, and their tests, were later replaced by [the confirmation of ambiguous files](../../ambiguous-input.md#tests).
