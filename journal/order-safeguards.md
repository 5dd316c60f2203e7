# Revocation, court keys and relays

Three faults of the release let an order do what its court had not ordered, or hid it from a bank.

## A withdrawn order could commit

A withdrawal was a message between consoles. Two faulty banks that held three honest approvals could commit the order
for up to 90 days.

| Option | Why not |
|---|---|
| Short approval periods | The window shrinks but stays, and honest orders expire over a weekend. |
| A set of revoked ids in the ledger's state | One bank could grow every snapshot without bound. Expiring the set needs the order's deadline, which only its content proves. |
| Look the revocation up in the index of unique keys | Chosen. No new state. |

A revocation's operation id follows from the proposer and the order id, so an order can compute the id that would cancel
it. Each of the two operations looks up the other's id and inserts only its own. The ledger never checks that the signer
of a revocation is the proposer: another bank's revocation has an id that no order looks up. A queued order is not in the
index yet, so the queue is checked too. A faulty bank can still win the race, but then the withdrawal fails and says so.

## A proposer's key could pass as the court's

Five reviewers had to compare 64 digits with a document that the proposer supplied, on every order. Five banks now
register a key once, with the court's name, and the ledger compares both. Without the name, one court's key could receive
another court's result. A removed key is never registered again, or a withheld registration could undo the removal.
Evidence bundles are unchanged, because a certificate already proves that the order passed the rules of its height.

## One lost link hid a pending order

In a run with one console link down, a bank did not see an order for nine minutes, although five other banks had it.

| Option | Why not |
|---|---|
| Every console repeats every statement in its own feed | Six times the reads and writes on a healthy network, and a faulty author's statements would use an honest relay's quota. |
| Read an author's statements from the others only while it is unreachable | Chosen. A healthy network pays one more row per statement. |

Only this option was built. Rejections and withdrawals needed a signature, because the link no longer proves their author.

**A mistake in the first version:** a relayed statement replaced a different stored one. An author that signs one approval
twice could then make two honest relays exchange both copies for ever. Now only the author's own feed replaces a statement.
