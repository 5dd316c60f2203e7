# An interrupted restore read its cohort again

Status: fixed

**Cause.** `find_public_notes` read all pages of the cohort's bucket before it returned, so the wallet saved nothing in between. No money was lost.

**Fix.** It returns after each page. The process keeps the remaining keys, because downloading them for each page would be quadratic.

**Test.** `continues_a_restore_at_the_next_page_of_public_notes`.
