# A payroll paid another amount than its cell displayed

Status: fixed

A model testing payrolls formatted 1250 as `12,50`, and the text `300.00` as `$300.00`. The wallet paid 1250.00 and 300.00 euros.

Separators were deleted from a displayed number wherever they stood, and a text cell's format was never applied. A separator must now be followed by a
whole group, and the text section is applied by our own code, since `ssfmt` uses only a fourth section. Built-in formats of a locale that the file
does not define are refused.

Tests: `pays_a_number_only_as_it_is_displayed` and `pays_a_text_only_as_it_is_displayed`.
