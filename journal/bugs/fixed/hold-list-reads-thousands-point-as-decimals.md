# `1.250` holds a thousandth in a currency with three decimals

Status: fixed

**Found.** A model testing lists of holds saw it beside `2.400,50` on a ledger in KWD.

**Cause.** Only the payroll looked at the notation of the other rows, and it missed `1.250.000`.

**Fix.** Both use `AmountNotation`. The row of a hold is invalid, and a payroll needs its total.

**Test.** `refuses_a_point_that_can_separate_thousands_of_dinars` and `reads_amounts_with_three_decimals`. The original case was `hold_list_reads_thousands_point_as_decimals.sh`.
