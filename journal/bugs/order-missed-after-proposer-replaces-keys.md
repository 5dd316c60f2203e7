# Banks missed a pending order after its proposer replaced its keys

Status: open

A model recording requests under faults saw this once. Banks 1 and 2 approved an unfreeze while banks 5 and 6 were down. Bank 1 then replaced its
console and approval keys. The returning banks logged that no console had a copy that they could verify, and still lacked the order five minutes
later. Banks 2, 3 and 7 showed it as pending.

It is the situation of [an earlier fix](voided-approval-blocks-order.md), after which the proposer's checker approves again. The recorded client never
did so, and we have not checked that this would have delivered the order.

That fix needs three valid approvals or the proposer's, and this order had one. It has no test, because we have not repeated it.
