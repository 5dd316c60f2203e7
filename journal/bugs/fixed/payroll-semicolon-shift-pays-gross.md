# A semicolon payroll paid the gross amount of a shifted row again

Status: fixed

**Found** by a model testing [the acceptance of spreadsheet exports](payroll-refuses-spreadsheet-export.md). Under `payee;name;staff_id;gross;amount;note`, the row `B;Doe; John;E2;30,00;20,00` paid 30.00.

**Cause.** That fix exempted every file without commas from the check of a spaced name before a further number.

**Fix.** Such a file is exempt only if all its rows have a spaced name. If all of them are shifted, that is [the open bug](payroll-shifted-row-resembles-valid-row.md).

**Test.** The semicolon file of `refuses_a_divided_value_before_a_displaced_amount`, which fails without the fix.

The rules that guessed whether cells had shifted, and their tests, were later replaced by [the confirmation of ambiguous files](../../ambiguous-input.md#tests).
