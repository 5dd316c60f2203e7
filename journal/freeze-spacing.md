# Freezes that starve slow wallets

**Problem.** Each freeze that adds an account invalidates every proof in flight. With a fixed interval of 3 s, a wallet
that needs longer to prove never completes during a run of freezes, which breaks P4. The cutoff must stay exact, so a grace
period and advance notice are excluded.

| Option | A 10 s wallet | Cost | Result |
|---|---|---|---|
| A longer fixed interval | Completes | The second of two freezes waits up to 24 s | Rejected |
| Double the interval while the queue is not empty | Starves if freezes arrive every 5 s: none is ever queued | | Rejected on paper |
| Double it after each invalidation within 24 s of the last | Completes | The third of three freezes 5 s apart waits | Rejected on paper |
| **Half the run's duration, from 3 to 24 s** | Completes within about 100 s | A freeze late in a run waits up to 24 s | Chosen |
| A second proof that clears a stale payment | Completes: about 2.3 s per attempt, against a gap of 3 s | See below | Not built |

The wallet needs twice its proving time in the worst case, because it can start just before an invalidation and learns of it
only when it submits. The store's test runs that wallet against freezes every 1, 5 and 9 s.

## What one freeze costs a payment

A trace of two freezes at 200/s with two banks down, on a loaded machine with a proving time of 180 ms, shows no timeout. A payment that is
already in a batch is rejected after 110 to 180 ms, and a later one after three checks of about 10 ms each. It then proves again and settles,
which gives 330 to 630 ms. The payments of one proving time and one settlement are affected. That follows from the exact cutoff.

## The second proof

This is calculated, not built. The payment circuit needs no change. The witness is `S` and a gap. The statement derives
`k1` to `k4` from `S`, opens commitment 1 with `k4`, and shows that `ciphertext[0] - k1` lies in a gap under the new root. The
commitment binds `k4`, so another `S` would be a second preimage of Poseidon, and the sender is the escrowed one. That takes
16 Poseidon permutations of width 5, one of width 3, two range checks of 247 bits and 14 selections: about 5,600 constraints, 23%
of a payment.

It keeps every freeze within 3 s, but it only moves the limit: a wallet that needs 13 s starves again, and a 10 s wallet needs
luck unless it watches the root while it proves. It also needs a second ceremony, a second payment format, and two
verifications for every payment in flight at a freeze. A stale payment that anyone holding `S` can clear would also let the payee
commit a payment that its sender has seen rejected. The growing interval is 30 lines and no new cryptography.

[Rule version 5](rule-version-5.md#the-freeze-interval) has since removed the growth.
