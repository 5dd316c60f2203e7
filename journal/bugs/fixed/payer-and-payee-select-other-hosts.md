# Payer and payee selected different hosts

Status: fixed

Found by a model testing changes of the directory. After one resolution had added two hosts, a payer with the previous directory left its receipt where a new payee never read, and a payee with the previous directory missed the payments of new payers for two days.

**Cause.** A wallet fetched the directory only when it lacked a gateway key.

**Fix.** Every response of a host names its directory's version. A client with a lower one fetches the proof from that host before the response counts, and then encrypts the message for the new hosts, or reads them. This also frees the clients of a removed relay.

**Rejected.** The version in the checkpoint would change what banks sign. Asking the banks after a host's hint lets one lying host add requests at the banks to every command, and needs several banks.

**Cost.** A header in each response, and one request for each wallet and change. For about ten seconds after a change, relays may lack the keys of a new host, and a payer then keeps its receipt for its next sync.

**Tests.** `added_hosts_lose_no_payment.sh`, which joins the cases `payment_is_left_at_hosts_that_payee_never_reads.sh` and `sync_misses_payment_after_hosts_are_added.sh`.
