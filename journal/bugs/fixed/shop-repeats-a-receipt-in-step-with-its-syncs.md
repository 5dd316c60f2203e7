# A shop repeated a refund's receipt in step with its syncs

Status: fixed

A model reviewing the fixes to wallets' privacy let one host refuse a refund's receipt and the shop's snapshots. The shop repeated both every 10 s without end, the receipt within 4.5 s of the snapshot in 17 of 18 cases, so each round excluded
about half of the other shops. The code also sent both through the relay that the round had drawn. One host could thus learn which shop had paid a mailbox.

A random delay hides one request, but its mean shows after many. A listener now repeats receipts in a loop of its own, at random intervals of up to 20 s. Every repetition, and every receipt that does not directly follow its payment, draws its own relay.
A single offer, as a sync makes, would leave the refund at one host.

With the fix, 9 of 16 were that close, as chance gives. The mean interval is unchanged, and no request is added. A host can still see the repetitions pause while the shop is down. The test is `repeats_a_receipt_independently_of_the_syncs_of_a_shop`. No test asserts the draw of the relay.
