# Two copies of a shop can refund a sale beyond its amount

Status: fixed

A shop checked a refund against its sale once, and then gave it to the wallet, which attempted it until it committed. If another copy refunded the same sale under another id and to another request after that check, both committed.

An instruction now has a limit for the sum of its group. The core pays it only from subaccount 0, and compares the sum with the limit before each attempt. The attempt consumes the latest state that the wallet knows there, and the wallet knows every
payment before that state. So either its sum is complete, or the ledger refuses the attempt, and the wallet scans and compares again.

| Option | Why, or why not |
|---|---|
| A third key for the sale and the refund's index | The ledger enforces two keys, and a refund needs both, for the payee's request and for its id. It needs another circuit |
| The shop cancels when it reads the other copy's refund | The wallet can prove the refund again before that |
| A subaccount that is derived from the sale | Refunds of different sales would stay concurrent. But only subaccount 0 pays under a hold, so a refund during a hold would not conflict with one after the lift |
| **Subaccount 0** | Chosen. Refunds are sequential: each takes a proof, a commit and, on a busy ledger, a mean delay of 2.25 s. A withdrawal that is queued behind refunds waits for them. Neither cost was measured |

`keeps_the_limit_of_a_group_in_two_running_copies` made 8 payments instead of 3 before the fix. `refunds_a_sale_once_from_two_copies` is the test with real shops.
