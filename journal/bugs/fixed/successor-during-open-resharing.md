# Successors during an open resharing could lose the escrow key

Status: fixed

A model reading the committee rules found that nothing refused a successor while the resharing for the previous one was open. A
successor has no share to deal, so three of them left four dealers, and the escrow key could never be reshared or used.

From rule version 3, a replacement with a new encryption key gets `resharing_open` while the open epoch deals to another bank's
new key. Refusing every replacement during a resharing would be wrong: a stolen custodian key can waste a dealing, and replacing
it is what completes the epoch. The cost: a second successor waits for five dealings.

Test: `refuses_a_successor_until_the_previous_one_has_its_share` (septet-store), which also shows that version 2 accepts it.
