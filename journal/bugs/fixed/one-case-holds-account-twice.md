# One case holds an account twice

Status: fixed

**Found.** A model testing lists of holds stated the order's case in one row and left it empty in another.

**Cause.** Rows were compared before an empty case became the order's.

**Fix.** The reader gets the order's case, and compares cases regardless of letter case.

**Test.** `names_the_cause_of_each_invalid_row`. The original case was `one_case_holds_account_twice.sh`.
