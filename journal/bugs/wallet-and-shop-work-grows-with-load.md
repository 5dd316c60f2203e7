# The work of a sync and a shop's backlog have no bound

Status: open

**Found** by models in load runs. Wallets had no result after 120 s on a ledger of over 10 million payments. At 100 sales/s a
shop's unmerged notes and wallet file grew. Each start of a shop added 2,048 watched requests for
62 days.

**Cause.** A merge takes a proof, and a sync reads rows for every watched request, paid or not.

**Attempts.** A shop that stops on a signal cancels its unissued requests, which `stops_watching_the_pool_of_a_stopped_server`
shows. After a kill it cannot, because its database may be an old copy. Dropping a paid request would lose its second payment. No
ledger of that size was run again, and faster merges need a circuit with more inputs.

**Test.** `known_issue_stops_watching_the_pool_of_a_killed_server`. The other symptoms need a load that the tests do not have.
