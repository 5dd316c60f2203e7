# A heading that occurred twice selected both columns

Status: fixed

A model testing court orders passed `--column Account` for a list with that heading under both sender and recipient, and the victim became a target.

The selection kept every match. A name must now denote one column, across sheets too. That alone would have made some lists impossible to enter, such
as one with the headings `B,A` or one that continues on a second sheet. So the form in the error message, `B (A)`, is a name too, and commas separate
several names.

Test: `refuses_a_name_that_denotes_two_columns`.
