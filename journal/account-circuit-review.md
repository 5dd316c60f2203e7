# Review of the account and sweep circuits

This is a model's review of the [circuits](account-circuits.md) and of [their specification](../docs/protocol/accounts.md), by a reviewer that did not write them.
It is no audit and no proof of soundness. The method was to derive the necessary properties from the promises, read every constraint against them, and
then write dishonest witnesses.

## Findings

No witness was found that creates money, spends a state or a note twice, passes a floor or a freeze, or escapes tracing. One finding changed a circuit, and the
others changed the specification.

| Finding | Consequence | Correction |
|---|---|---|
| A sweep could consist of dummies alone | Any opened account, even a frozen one, could add 18 permanent index keys per proof without limit. A sweep has no escrow, so no order could name or stop its sender. Under the first circuit a reveal names the sender of every operation. | The statement `FirstNote`, which costs one constraint. A sender ciphertext would cost about 300, and a freeze proof would cost a note, and both would still allow empty sweeps. |
| The seizure rule allowed leaving subaccounts out, and also counting unabsorbed self-payments | Together they create money. A debtor has 100 in subaccount 1 and a hold of 200. It pays the 100 to itself, absorbs them in subaccount 9, and pays them on to subaccount 0. Approvers that skip subaccount 9 count the first note and the balance, and seize 200. | A self-payment counts only if all 64 subaccounts were examined from its month on. |
| The opening absorbed any flagged note | If an abandoned payment of the first circuit had shown that note's nullifier, the opening would name its sender. The attempt's request tag would then also name the sender of a later payment of that request. A burn had the same defect with its state nullifier, in both directions. | One rule for every nullifier that banks have seen. |
| The migration imported the history before it closed the first circuit | An old copy could pay an id in between, and the new wallet would pay it again. | The history is completed last. |
| "Linked to no other payment" was false for two copies of a wallet | The loser of a race shows the winner's state nullifier beside its own id nullifier. | Stated as a limit. Every id nullifier has it. |
| A sweep appended one leaf | The store and the wallet's directories take an entry with one leaf for a registration or a deposit, and one with two for a payment. Sweeps would have filled the buckets of deposits, and no private lookup would have found their states. | A sweep appends an empty second leaf, which costs about 2% of the tree's capacity for the expected mix. The alternative was a new format of the note records and directories. |
| The limits omitted the capacity for hold leaves, and what approvers learn | | Stated. |

## Attacks that failed

| Attack | Why it fails |
|---|---|
| Taking a balance from a source that `is_first` or `is_opening` excuses | `is_first` multiplies the balance, counter and index by 0, and an opening forces it. Only `is_opening` skips membership, and execution names its account. |
| Starting subaccount 0 privately, before the opening | `is_first` needs a state of the account under the anchor, and the first such state is the opening's. |
| Two nullifiers for one state, by moving bits between the counter and the subaccount | Both are range-checked in the source and in the new state, and the subaccounts are equal unless the counter is 0. |
| A second tag sequence from `a` plus the order of `G` | Both integers give the same `T`, and the state commits to one of them. |
| Wrong multiples of the monthly key | They are in no body. `MonthKey` has no decoder, and its only constructor computes them. A wrong `m` selects a key under which the proof verifies, so execution must compare `m` with the anchor's month. |
| Selecting another hash domain through `is_held` | It is a bit. Without that row, -1 would select the domain of notes, and a new witness shows this. |
| Learning a victim's `T` or `U` through an order against oneself | `A` and `R` both need their logarithm, so the attacker already knows the product. With `r = a`, an order for `U` discloses only the attacker's own `T`. |
| One `T` for two accounts of one seed | The wallet's key derivation includes the home bank, so their secrets `a` differ. |
| Spending a victim's tag, id or dummy nullifier first, even with the victim's `k` | Every key that an operation adds is a hash that the circuit computes from the prover's own account or spending key. Matching 127 bits takes a preimage. |
| Pointing a court to a stranger's payment | A position is that of the prover's own note, or the last leaf. |
| Known plaintext in a sweep's three position pads | They are three of the five elements of one permutation, so `k` is still the root of a polynomial of degree 5^68. |
| Lowering the headroom by a burn between approval and seizure | The money, the floor and `seized` fall alike. |
| Spending a held account's notes in the first circuit | The account is in no gap, and a hold leaf has another domain. |

## Mutation test

The earlier tests had one dishonest witness for each statement, but a statement has up to 316 restricting rows. `needs_each_restricting_row_of_the_account_circuit` now takes
all 709 rows that restrict the prover's inputs: the assertions, the range checks, and the bit constraints of declared variables. For each it has a witness that violates this row alone, and so
would pass without it. That needed new witnesses for every height of the three paths, for non-binary position bits that interpolate a forged node between two real children, for
every digit of `a` and `r`, and for `is_held` and `is_dummy`. All other rows compute a variable, which `uniqueness_tests.rs` checks. The sweep uses the same gadgets, and
has its own witnesses only for each statement.

## The departures from the design

| Departure | Verdict |
|---|---|
| The balance pad uses `U`, not `S` | Better. A seizure would otherwise disclose unrelated payments. |
| An explicit dummy bit | Necessary, because a real note can have the amount 0. |
| Openings and burns skip the freeze tree | Sound, since their output is empty. Each is bounded: one opening per account, and burns by the seized amount. |
| No merge before the opening | Sound for money, but it caused the third and fourth findings. |
| A late monthly key extends the previous month | Better than using one key for two months. |
| A burn keeps the version | Sound, and it removes a way to void seizures. |
| No lower bound on positions | Accepted. It could not cover state and id nullifiers, which with the tags are three of an operation's four keys. |

## The wallet's targets

These are calculated from the proving times in [the circuits' entry](account-circuits.md), on an AMD EPYC (Zen 5, with AVX-512 IFMA), and are not measured.

| Target | Verdict |
|---|---|
| 100 sales/s on 16 cores | Reachable. A sweep takes 1.5 core-seconds for 16 notes, so 16 cores absorb 170 notes/s. A chain waits for its commit and the next anchor, so the shop needs about 32 subaccounts. |
| 10,000 payroll rows in 10 minutes | Reachable: 3,700 core-seconds, or 4 minutes. The employer first spreads the total over its subaccounts. |
| Each id once, across copies and subaccounts | The id nullifier has no subaccount or state in it. |
| A restore in 30 s | The state nullifiers of all 64 chains are predictable, so the lookups run in parallel. A wallet also needs each operation's balance and position ciphertexts, which the ciphertexts of its leaves therefore include. |
