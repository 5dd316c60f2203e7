# A title or a footer with a number made a valid payroll invalid

Status: fixed

**Found** by a model testing [the check for shifted rows](payroll-shifted-row-pays-other-column.md), which caused it. `Period,2027-01` above the header failed every row with a number after its amount.

**Cause.** Rows were compared with the narrowest row of the whole file, and any text with a digit and at most three letters counted as an amount, such as `May 2027` or `INV-1042`.

**Fix.** They are compared only with rows below the header that have an amount. An amount is a number with at most a currency's symbol or code.

**Test.** `reads_a_record_that_is_not_shifted`, of whose 18 files 11 failed without the fix.
