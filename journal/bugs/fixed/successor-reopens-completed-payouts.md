# A successor reopens completed payouts

Status: fixed

**Found.** A model testing the replacement of a bank followed the console's advice, found no transfer in the new operator's
accounts, and was told to pay again.

**Cause.** The former operator's payouts were treated like those that a restore had lost.

**Fix.** Payouts that the ledger noted before the takeover count as paid, and the refusal names the former operator. If that
operator noted one and never sent the money, the two operators must settle it outside the console.

**Test.** `takes_over_deposits_and_payouts_of_former_operator`.
