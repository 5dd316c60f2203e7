# A first row such as `not known` passed for the header

Status: fixed

A model checking earlier fixes saw such a row listed as skipped instead of invalid, in a list without a header.

Only single words were known as placeholders. A short remark with a negation is now one too, unless it also has a heading's word. A first row without
a digit and without any such word cannot be told from a heading, and stays among the skipped rows.

Test: `tells_first_and_last_rows_from_titles`.
