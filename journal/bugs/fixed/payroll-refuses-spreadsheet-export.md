# A payroll refused files that a spreadsheet had saved

Status: fixed by [the confirmation of ambiguous files](../../ambiguous-input.md), which replaces the rules and tests below

**Found** by a model testing [the check for split amounts](payroll-split-gross-amount-is-paid.md). Of 600 generated payrolls that LibreOffice had saved, it refused 15 that 0.2.0 accepts.

**Cause.** A gross of `450` and an amount of `360` looked like `450,360` if the other rows had larger gross amounts, and only this row had a number after the amount. A first name that starts with a
space looked like the second half of `Doe, John`, also between semicolons.

**Fix.** In a file with rows of equal width, a short whole number is suspect only if another number of its column has a trailing zero such as `9.00`, since that format would have given it decimals too.
A first attempt asked only for two decimals in the others, and still refused three of the four ordinary files. A spaced name before a further number is suspect only between commas, or [beside rows without one](payroll-semicolon-shift-pays-gross.md).

**Cost.** In such a file, `1,250.00` among gross amounts without such a zero joins [the shifts that are not detected](payroll-shifted-row-resembles-valid-row.md).

**What stays open.** The 570 generated files without such names are accepted now, and 11 of the other 30 are not. `B,Doe, John,80.00,1042` is refused if every row has that form. It is the exact text of a shifted row, so no rule can pay one and refuse the other. Nothing is paid, and the error gives the remedy.

**Test.** `reads_padded_cells_and_regular_rows` and `reads_a_rectangular_file_as_it_is` fail without the fix. `known_issue_reads_first_names_that_all_start_with_a_space` is expected to fail.
