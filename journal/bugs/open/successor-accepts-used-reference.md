# A successor accepts a used deposit reference for another account

Status: open

**Found** by a model that compared the guides with the known issues. The ledger has a deposit's reference only as a hash under the
operator's own key. A successor lacks that key, and so does a console that has lost its records and its result key.

Release 0.1.0 hashed the exact spelling, so a console that has lost such a record cannot recognize most other spellings either.

**What is refused.** A deposit needs a maker's confirmation if its account got such a deposit in the last 31 days, or ever got one of the same amount.
Without the time limit, every deposit of an old customer would need it for ever, and the confirmation would become a habit.

**Why no fix exists.** A replacement must work without the former operator, which may be one of the two faulty banks. Without its key, a ledger on which it has used a
reference cannot be told from one on which it has not: that is what keeps the references, which can contain names, from the six other banks. A console can thus only ask
about every deposit, or accept some used references. A key that five banks hold in shares would help only with an honest predecessor, and not with existing ids.
For release 0.1.0 the key is known, but a reference has unboundedly many spellings.

**A value date does not close it.** Only money that arrived before the takeover can repeat, so the console could ask for each deposit's date. But the officer who enters a used reference is the one who states that date, and every
program would need a new field. It would be a second confirmation, and no comparison.

**Two remainders of 0.2.0 have the same cause.** A bit of `hashing.key` that changed before it had a checksum hides the earlier references like a lost key, once their records are lost too. And a pending deposit of 0.2.0 is discarded, and logged as `discard_deposit`, if the ledger has a deposit that
only differs in separators and whose record is lost: the ledger does not show whether 0.2.0 had compared the two, and crediting both could pay twice.

**Tests.** `asks_for_a_confirmation_after_a_recent_deposit_whose_reference_is_lost` and `takes_over_deposits_and_payouts_of_former_operator`. Expected to fail:
`known_issue_refuses_a_reference_of_the_former_operator_for_another_account` and `known_issue_refuses_a_lost_reference_in_another_spelling_for_another_account`.
