# Errors in two payroll rows cancel out

Status: fixed

**Found.** A model reviewing the known issues saw that a total can vouch for one doubtful amount only.

**Cause.** `--expected-total` confirmed any number of rows whose delimiters could have moved.

**Fix.** The wallet lists each such row's other amounts, and searches for a choice of them with the same total. If one exists, or the search exceeds 4 million steps, it refuses the file. A row's other amounts are its joined cells, and the next number to the right, or every such number if a memo precedes the amount.

**Rejected.** Refusing every file with two doubtful rows. That would refuse each `payee,amount,hours` with whole amounts, whose errors can only raise the total.

**Test.** `refuses_errors_that_cancel_in_the_total` and `pays_many_doubtful_rows_whose_errors_cannot_cancel`.

**A failed attempt.** The first search kept every partial sum, and by reading reached its bound on 1,000 rows of `payee,name,amount,hours` with varied hours. Its test had passed because all rows were equal. Errors that all others together cannot cancel are now dropped first.
