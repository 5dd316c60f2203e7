# A successor accepts a used deposit reference with another account or amount

Status: open

**Found** by a model that compared the guides with the known issues. The ledger has a deposit's reference only as a hash under the
operator's own key. A successor lacks that key, and so does a console that has lost its records and its result key.

**What is refused.** A deposit with the account and the amount of such a deposit needs a maker's confirmation. That covers a repeated
entry. It does not cover one that also has a typing error in the account or the amount.

**Why it stays.** A replacement must work without the former operator, whose key is then gone, so nothing can compare the existing ids.
For future ids, a hash without a key would let the six other banks test guessed references, which can contain names. A key that five
banks hold in shares and give to a successor would work for those ids. It needs a new ledger operation, and has not been built.

**Test.** `known_issue_refuses_a_reference_of_the_former_operator_with_another_amount`.
