# Files, amounts and pasted text that can be read in two ways

## Problem

Version 0.3.0 had about 340 lines of heuristics that guessed from the other rows whether an unquoted delimiter had shifted
a cell. Every repair moved the boundary between paying a wrong amount and refusing a valid file, because both can be the
same bytes. The last one paid 12.00 for `12,50`, and a test was changed to accept that. The readers also paid a formula's
outdated result, ignored a column that named another currency, and froze whole balances for a list with an `amount` column.

## Decision

The readers no longer choose between two readings. They report that a second one exists, and a person decides.

| Input | What decides it |
|---|---|
| A payroll with a possible shift, or with an ignored column | `--expected-total` |
| A column that consists of currencies, one of them foreign | Nothing: it is an error, because a spreadsheet's sum adds all currencies and would match |
| A formula in a workbook that awaits calculation | Nothing: it is an error, because the formula can be a payee or a target, which no total covers |
| A target list with a possible shift, an ignored column, a title or a note | The maker's confirmation, which the reviewers of all banks see |

Whether a payroll row can be shifted depends only on that row and the header. Lists of known headings fail safely: an
unknown heading costs a confirmation.

## Rejected options

- **A total row as the confirmation.** `A,12,50` and `Total,12,50` agree after both are divided.
- **Printing the wallet's sum in the request for the total.** It would be copied. A mismatch prints it only for a file that is not ambiguous.
- **A confirmation for every further column.** `name,payee,amount` is an ordinary clean file.
- **Reporting each possibly shifted target row as invalid.** A valid row without a sender could then not be entered at all.

## Limits

- A descriptive column can still have [a remark in the form of a name](bugs/open/remark-in-the-form-of-a-name.md).
- [The outdated result of an unknown function](bugs/open/outdated-result-of-unknown-function.md) goes unnoticed.

## Currencies

The genesis takes its decimals from the `iso_currency` crate, whose table agreed with every code of the ISO 4217 list of
2026-01-01. With three decimals, `12.500` is the ledger's own notation and is accepted. Without decimals, `1,250` stays
refused, since a decimal comma is possible, so the console groups such amounts with narrow spaces.

## Pasted text

`parse_pasted_text` serves addresses, claims, requests, payment references and account ids. It removes Unicode's default
ignorable characters, except the right-to-left override, with which the reader has seen other digits than the parser gets.
It keeps `~`, `?` and unmatched brackets, which can mean that a value does not count.

## Tests

`pays_no_shifted_amount_with_or_without_the_intended_total` has inputs of the deleted heuristics' tests, the three that they
accepted, and the one whose test expected 12.00. `crates/support/septet-table/tests/ambiguities.rs` covers the lists.

## When a payroll row counts as shifted

An unquoted value can have moved another number into the amount's column if a column lies between the payee and the amount, and a number follows the amount. It can also have
done so if several columns lie between them, unless all but the first have names or email addresses.
