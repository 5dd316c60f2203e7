# Deposits to one account slowed down its whole cohort

Status: fixed

A model testing the execution rules made 4,000 deposits to one account. An unrelated sync then transferred 114 MB, because every member read as many rows of a page as its most frequent key had.

Members now read at most 8 rows of each page of 1,024. An account with more reads the rest after its lookups, with another session and anchor. Downloading whole pages would not have supplied the paths.
The original script now counts 9 MB on the loopback interface, with the banks' own traffic, against 8 MB in its control before.

A sync still grows with the cohort's deposits, by one read for each 1,024. The extra session shows that the account is syncing, though not in which session.

`bounds_the_reads_of_a_cohort_whatever_one_account_receives` shows it.
