# A payroll paid 1.00 for an unquoted `€1,234.50`

Status: fixed

A model testing payrolls wrote that amount in a CSV row without a memo, whose place `234.50` then took.

The guard against split numbers expected bare digits. It now ignores anything before the first digit, and a symbol or a three-letter code after the
last. A memo such as `13th salary` still passes.

Test: `refuses_number_split_by_unquoted_comma`.

The rules that guessed whether cells had shifted, and their tests, were later replaced by [the confirmation of ambiguous files](../../ambiguous-input.md#tests).
