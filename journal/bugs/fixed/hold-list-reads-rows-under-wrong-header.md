# Rows below a second header are read under the first

Status: fixed

**Found.** A model testing lists of holds joined two annexes whose columns had another order, and got 10.00 with priority 500.

**Cause.** Only an identical header was recognized.

**Fix.** A row below a header with other columns is invalid, also in a payroll.

**Test.** `reads_no_row_under_another_header`. The original case was `hold_list_reads_rows_under_wrong_header.sh`.
