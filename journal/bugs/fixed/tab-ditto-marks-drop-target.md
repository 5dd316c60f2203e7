# Ditto marks in a tab-separated list hid a target

Status: fixed

A model testing the fixes put `"` in two consecutive rows, which makes one quoted cell of them. The check looked for the line break after trimming had
removed it, so the target appeared only as a column that was left out. Each cell now records whether it had a line break.

Test: `reports_rows_that_ditto_marks_have_merged`.
