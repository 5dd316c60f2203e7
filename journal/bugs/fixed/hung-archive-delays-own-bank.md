# A hung archive outlasted the timeouts of the bank's own queries

Status: fixed

Found by a model reading the store's code. The peers were asked only after the archive's timeout of 10 s, while workers and
consoles wait 5 s for some queries. Each step of a console's search at its start took 10 s too.

A query that may go to the peers now does so after 2 s, or at once if the last probe has failed, and the first answer counts.
Private queries still never do. Cost: peers also see, and work on, a shared query that the archive is merely slow to answer.

Test: `check_hung_archive`, in `serves_and_repairs_archived_history_and_pays_without_an_archive`.
