# Reading a table as a spreadsheet displays it

## Problem

The reader returned the stored value of every cell. It paid and froze hidden rows and sheets, paid `$20.00` and `50%` as
euros, refused the result of `=2500.10-2450.05`, and took a first or last row without a valid target for a title.

## Decision

A cell has the text that a spreadsheet displays, and a numeric cell also has its value. An amount is paid only if both
agree. That one comparison covers currencies, percentages, dates, scaling and rounding formats.

| Question | Options | Choice |
|---|---|---|
| Hidden payroll rows | Refuse the file, or skip and report them | Skip. A filter is an ordinary way to choose payees, and a repeat with the same id pays what was missed. A `SUM` that includes them no longer matches, and refuses the file. |
| Hidden targets | Skipped, or invalid | Invalid, so that the maker must confirm and every reviewer sees the count. An account that drops out of a freeze cannot be added in time. |
| 123.375 displayed as 123.38 | Pay the displayed amount, or refuse | Refuse. The sheet's own total uses the unrounded values. |
| Number formats | Classify format codes, or render them with `ssfmt` | Render. A rendering error can only cause a refusal. |
| Hidden rows, columns and merged cells | `calamine` does not expose them | A second pass over the sheet's XML. Its cost was not measured. |
| A row without a target at either end | Treat all as invalid, or compare with the list's rows | Compare, because every file has a header, and a confirmation that is always needed is never read. A doubtful row is invalid. |
| A replaced request in a payroll | Key by row, or by request | Both. Each key is half of the 16-byte payment id, so the change record keeps its format, and a restore recovers both. |

## Wrong guesses

- `ssfmt` rendered 4 million amounts correctly with `0.00`, but panicked on 153 of a million random format codes. The seven
  that I read had text before `General`. Replacing that word with digit placeholders left no panic. It also renders `;;;` as a number.
- I assumed that rounding errors occur only in workbooks. A CSV file that LibreOffice 7.4 exported had `50.0499999999997`.
- openpyxl stores no formula results, and XlsxWriter stores 0. A row of such formulas used to vanish as blank.
- Above the header, `Case, 2027-114` passed for a short id. Short ids there now count only if the header is doubtful.

## Checks

Of 60 mechanically saved variants of a payroll, 46 gave the same payments. Twelve invalid ones were refused with their
cause. Amounts in exponent notation were refused, and a memo with decomposed accents counts as a changed memo. Of 50 variants
of a target list, 47 gave the same hash, and three (empty, header only, NUL byte) were refused.

A one-column list that ended in a word such as `unknown` had that row listed as skipped. [The check](fault-fix-check.md) made it invalid.
