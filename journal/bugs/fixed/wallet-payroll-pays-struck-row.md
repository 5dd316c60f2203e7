# A payroll paid struck-through rows

Status: fixed

A model testing payrolls cancelled a row by striking its text, and another by a conditional format. Both were paid.

Payrolls share their reader with target lists, so the cause and the fix are those of [the struck account](struck-rich-text-target-is-frozen.md). A
rule over whole columns also covers the header, which then would have been reported as missing; that error now names the rule.

Test: `refuses_a_row_that_a_run_or_a_rule_strikes_through`.
