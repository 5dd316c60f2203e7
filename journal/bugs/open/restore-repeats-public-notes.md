# An interrupted restore reads its cohort again

Status: open

`find_public_notes` reads all pages of the cohort's bucket before it returns, so the wallet saves nothing in between. The first circuit's wallet saved after each page. No money is lost.

A fix must return after each page, and keep the bucket's keys, because downloading them again for each page would be quadratic. `known_issue_restore_continues_at_the_next_page_of_public_notes` shows it.
