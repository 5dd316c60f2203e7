# Totals and notes counted toward a payroll's 10,000 rows

Status: fixed

A model reading the code found that a full payroll with a total below it was refused. Only rows with a payee count now.

Test: `counts_only_payments_toward_the_row_limit`.
