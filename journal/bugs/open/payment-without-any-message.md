# A payment of which no host has a message

Status: open. It takes failures of both of the payee's hosts.

If both hosts are down during a payment, or one is down and the other later loses its disk, no host has the notice or the receipt. The payer keeps the receipt and repeats it in its syncs. Until then, or for good if the payer never
syncs again, the payee's balance lacks the payment without a warning. The same holds for two hosts that are both restored from a backup that follows the payee's last read, or both wiped, or added and removed, before the payee's first request to either. An old or restored copy can also miss such losses, if no snapshot that names the hosts [survives or arrives in time](../../delivery-review.md).

The payee sees exactly what it would see without the payment: at least one mailbox continues at its cursor, and the ledger shows no recipient. Three remedies exist, and each is worse.

- A payer could refuse to pay until both hosts have the notice. One host could then stop payments, against the promise.
- Hosts could publish their downtime. Every restart of one host, together with a loss at the other, would give all their mailboxes a gap of 2.5 MB for each second, and a host does not know when it is cut off.
- Hosts could forward receipts to each other. That covers one outage and a later loss, but not two outages, and needs a queue for each pair of hosts.

`known_issue_payee_learns_of_a_payment_that_no_host_has_accepted` shows it.
