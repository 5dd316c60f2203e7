# A successor credits a used reference again

Status: fixed

**Found.** A model testing the replacement of a bank repeated a deposit at the new operator, and the balance doubled.

**Cause.** A deposit's id is a keyed hash of its reference, and the successor lacks the key. It must, since the references would
otherwise be open to guessing.

**Fix.** The committee chain and the number of saved former keys show from which entry the console's key applies. A deposit with
the account and amount of an earlier one is refused. An unconditional refusal would block every recurring amount for good, so a
maker can confirm that it is new. An old reference with another account or amount cannot be recognized.

**Test.** `replaces_lost_result_key_and_credits_no_deposit_again` and `takes_over_deposits_and_payouts_of_former_operator`.
