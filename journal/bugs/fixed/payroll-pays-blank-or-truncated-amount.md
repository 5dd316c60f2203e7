# A payroll paid a blank cell, and 12.00 for `12,50Euro`

Status: fixed

A model testing the fixes with LibreOffice found that `[<100]0.00;` displays nothing for 700, which was paid. It also split `12,50Euro` and
`1,250.--`, and noticed that `1,234.50` was split before an unknown column.

We had listed the endings of an amount instead of those of a memo, and had looked only at a format's first section. Any ending is now ambiguous unless
it has further digits or is an ordinal's. Three digits with decimals are ambiguous in any column. A format with both a condition and an empty section
is refused.

Tests: `refuses_number_split_by_unquoted_comma` and `refuses_a_number_whose_format_has_a_condition_and_an_empty_section`.

The rules that guessed whether cells had shifted, and their tests, were later replaced by [the confirmation of ambiguous files](../../ambiguous-input.md#tests).
