# An old or restored copy can misjudge a gap

Status: open

- **Found by:** a model [reviewing covered positions](../../delivery-review.md), which has the details.
- **Symptom:** After a change of hosts, a copy can report a false gap, or a host that never had its mailbox as unread. After several losses of hosts' disks, it can miss a payment or start its gap too late. A payer offers a receipt to one of its own hosts only once, even if that write times out.
- **Evidence:** The model of mailboxes fails for 17 of 60,000 seeds, none of which its tests run. The unread host and the receipt were only read.
- **Test:** None.
