# A reveal of a lost payment collects for ever

Status: open

- **Found by:** a model testing restarts after five lost disks.
- **Symptom:** The order commits again and stays "collecting", with no cause on any page. The recipients have lost the rows of its kept payments.
- **Cause:** `reconcile_restarts` reopens the order without comparing its targets with the new ledger, and one lost target fails the whole result.
- **Evidence:** Seen in 3 of 3 runs on 0.4.0, and once on 0.5.0.
- **Lead:** End such an order with a cause that names the lost target.
- **Test:** None. The case `reveal_of_lost_payment_collects_forever` waits 90 s, which is too long for CI.
