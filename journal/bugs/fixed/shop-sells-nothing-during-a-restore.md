# A shop sold nothing until it had restored an old copy

Status: fixed

**Found** by a model that checked a record of clients' requests. At 900 payments/s, a shop whose backup lacked 25 withdrawals was ready after 162 s.

**Cause.** A shop issued only request indexes that a payment of its own had recorded, and that payment needed the end of the restore.

**Fix.** Requests are random and need no record, and mailboxes deliver their payments. Only transfers and the [list of payments](../../shop-server.md) wait for the restore.

**Test.** `sells_during_a_restore`.
