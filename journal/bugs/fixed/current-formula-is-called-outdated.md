# A current formula is called outdated, and lookups take 1.3 GiB

Status: fixed

**Found.** A model reviewing the formula check gave it three workbooks. No release had these bugs.

| Workbook | Cause | Fix |
|---|---|---|
| `=Q1!A1`, filled down as a shared formula, was "outdated" | The library shifts a sheet's name that looks like a cell, so the second row read the sheet `Q2` | The names of sheets are restored |
| A circular formula was "outdated" by 0.0005 | An iterative calculation stops at a tolerance | The workbook's tolerance applies |
| 6,000 lookups with relative ranges took 1,329 MiB, against 38 MiB in 0.4.0 | Each range had its own index | Each column has one |

Operands and the length of texts now count against the limit on reads too, since a shared formula repeats them in every row. `FALSE()` and `TRUE()` are known.

**Test.** `shifts_no_sheet_name_in_a_shared_formula`, `accepts_a_circular_formula_within_the_tolerance_of_its_iteration` and `checks_the_last_of_many_lookups_with_different_ranges`.
