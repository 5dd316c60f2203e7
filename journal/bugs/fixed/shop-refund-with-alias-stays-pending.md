# A refund whose id was an alias stayed pending

Status: fixed

**Found** by a model reading the shop. Two live copies accept refunds with different ids and one payee request. The second fails with `id_conflict`, and its retry with a new request of the same terms stays pending for ever.

**Cause.** If the second copy learns of the first payment only during its own attempt, the wallet records its id as an alias of that payment. The wallet then counted the retry as paid, but the shop found no payment with that id.

**Fix.** The retry fails with `id_conflict`, which names the payment. A new refund id pays the new request.

**Cost.** One more pass over the wallet's payment ids for each refund.

**Test.** `fails_a_refund_whose_id_is_an_alias_of_another_refund` (tests/wallet/shop/mod.rs). It creates the alias with the shop's wallet call, not with a race.
