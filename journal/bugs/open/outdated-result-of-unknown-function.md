# The outdated result of an unknown function is used

Status: open

**Found.** A model reviewing the journal saw that a script can change a formula's inputs and keep its stored result, which was then paid or held.

**Cause.** Only a workbook that asks for a calculation was recognized.

**Fix.** Partial. Each formula is evaluated over the stored values of its inputs, and a difference is an error in a payroll and an ambiguity in a list. The evaluator knows arithmetic, comparisons, `&`, `SUM`, `MIN`, `MAX`, `ABS`, three kinds of `ROUND`, `IF`, `IFERROR`, `IFNA`, and exact `VLOOKUP` and `XLOOKUP`.

**What remains.** Other functions, defined names, structured references, workbooks with "precision as displayed", and workbooks beyond 256 MiB of cells or 32 million reads. A full engine would have to give every bank the same result as every spreadsheet, and the inputs of a link to another file are not in the workbook at all. A confirmation of each unknown formula would make ordinary lists unsignable, and would show the officer only the same outdated value.

**Test.** `reports_a_formula_whose_inputs_have_changed`. Expected to fail: `known_issue_reports_an_outdated_result_of_any_function`.
