# The work of a sync had no bound

Status: ended with the wallet of the first circuit

**Found** by models in load runs. Wallets had no result after 120 s on a ledger of over 10 million payments. At 100 sales/s a
shop's unmerged notes and wallet file grew, and each power loss added 2,048 watched requests for 62 days.

**Fixed part.** A shop [reserves no requests](../../shop-server.md), and absorbs 16 sales with one proof.

After [the fixes of the sync](../../wallet-halts.md), `recovery-history.toml` reached 10.6 million payments at `6a40377`, including its preloaded ones, without a `wallet_failure`. That run took 11 minutes,
so its wallets had far fewer payments to read than in the hour that failed. Neither run was repeated with later code.

That sync is deleted. A sync now [reads mailboxes](../../wallet-network.md), and looks up no request's tag unless a host has lost messages. The run of one hour has not been repeated with it.

**Test.** `absorbs_sixteen_sales_with_one_proof_and_sells_without_hosts` covers the shop.
