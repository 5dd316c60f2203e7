# Two copies of a shop can refund a sale beyond its amount

Status: open

A shop checks a refund against its sale once, and then gives it to the wallet, which attempts it until it commits. If another copy refunds the same sale under another id and to another request after that check, both commit. The copies
may run at the same time, or the first may be started again later with its refund still pending. `known_issue_two_copies_refund_a_sale_once` shows the second case, which needs no race.

A fix exists, and is not built. The ledger enforces two keys of a payment, and a refund needs both, for the payee's request and for its id. A third key for the sale and the refund's index would need another circuit. Without one, the wallet's core
must pay all payments of one group from one subaccount, so that they conflict, and must fail an instruction when it finds another copy's payment of that group. The shop would then check the sale again. Cancelling from the shop is not enough,
because the wallet can prove the refund again before the shop has read the other copy's.
