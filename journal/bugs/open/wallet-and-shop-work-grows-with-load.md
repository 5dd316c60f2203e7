# The work of a sync and a shop's backlog have no bound

Status: open

**Found** by models in load runs. Wallets had no result after 120 s on a ledger of over 10 million payments. At 100 sales/s a
shop's unmerged notes and wallet file grew. Each power loss of a shop adds 2,048 watched requests for 62 days.

**Cause.** A merge takes a proof, and a sync reads rows for every watched request, paid or not.

**Attempts.** A shop cancels its unissued requests when it stops, and [after a kill](../fixed/killed-shop-keeps-watching-its-pool.md). After a power loss it cannot:
its directory then equals a copy of a running server, which may have issued 1,000 more requests without a trace on the ledger. Dropping a paid request
would lose its second payment. The same holds for a server that ends between the submission and the result of the payment that records a pool.

No wallet can bound the backlog. A payment has two inputs and at least one output, so each sale costs the shop one proof, and customers prove on their own devices. A shop already merges
up to 32 disjoint pairs at a time. Larger rounds would only move the rate to that of its cores, and refusing sales would break the promise that they never wait for merges. Faster merges need a
circuit with more inputs.

After [the fixes of the sync](../../wallet-halts.md), `recovery-history.toml` reached 10.6 million payments at `6a40377`, including its preloaded ones, without a `wallet_failure`. That run took 11 minutes,
so its wallets had far fewer payments to read than in the hour that failed. Neither run was repeated with later code.

**Test.** `known_issue_stops_watching_the_pool_after_a_power_loss` and `known_issue_merges_several_sales_with_one_proof`.
