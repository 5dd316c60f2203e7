# The account and sweep circuits

## Problem

With notes alone, a shop needs a second proof for every sale, a payroll is serial, and no court can ask for a person's payments or hold
an amount. [Account states](../docs/protocol/accounts.md) solve these, but a circuit takes a ceremony to replace, so everything that later
orders need has to be in it now. The limits were 2^15 constraints and 1.3 times the first circuit's proving time for a payment, and
2^17 constraints for a sweep.

## Result

Measured with `RAYON_NUM_THREADS=1` and the `prover` benchmark of `septet-proof`, in the development profile, on an AMD EPYC (Zen 5, with AVX-512 IFMA) that other builds
shared. A time is the median CPU time of 15 proofs, witness included, with the circuits taking turns. The ranges cover three runs.

| Circuit | Constraints | Proving key | Time with IFMA | Ratio | Time on the portable backend, one run | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| First | 24,561 | 12.4 MB | 320 to 326 ms | 1 | 1,089 ms | 1 |
| Account | 31,332 | 14.7 MB | 360 to 379 ms | 1.13 to 1.15 | 1,196 ms | 1.10 |
| Sweep of 16 notes | 127,040 | 61.0 MB | 1,475 to 1,526 ms | 4.50 to 4.66 | 4,729 ms | 4.35 |

The account circuit has 1.28 times the constraints, but the same evaluation domain. Timing the circuits one after the other gave ratios of 1.35 and 1.25, at a load average above 300, so
the benchmark now alternates them.

Both circuits' keys were also derived by the ceremony's code, with one verified contribution to phase 2, and gave valid proofs. The two together took 34 core-minutes.
Every participant repeats that derivation between the phases, so the sweep's ceremony may need a longer turn timeout.

## The balance has its own key

The plan was `balance + H(k, S)`, where `S` is the payment's escrow secret, and the first build had that: 30,437 and 128,913 constraints. Writing
out the orders showed the defect. Every seizure needs each subaccount's latest balance, and every statement needs an opening balance. Both would
need the `S` of an operation that the order does not cover, and `S` also decrypts its amount and counterparty. With 22,000 seizures a day, five banks would
read at least that many unrelated payments.

| Option | Account circuit | Verdict |
|---|--:|---|
| Pad from `k` and `S` | 30,437 | A balance discloses a payment |
| Pad from `k` alone | 30,437 | Locating a month discloses all its amounts, as differences of balances |
| Pad from `k` and `U = r·PK_m`, with the existing multiplication | About 33,200 (calculated) | Exceeds 2^15 |
| The same, with incomplete Montgomery additions | About 32,000 (calculated) | Needs a new argument about exceptional cases |
| The same, with `2^(63·i)·PK_m` as public inputs | **31,332** | Chosen |

The four multiples let the quarters of a scalar share 62 doublings, so a multiplication costs about 1,830 constraints instead of 2,770, with the same complete
addition law. `T` and `U` both use them. The verifier pays six more inputs, and expands each key once. A sweep no longer needs `S` at all, and shrank to 127,040.

## Other changes to the plan

| Question | Choice | Why not the alternative |
|---|---|---|
| Pads | They depend on `R` or `U`, so a fresh `r` is the only requirement | A position pad from the state commitment repeats when a retry absorbs another note of the same amount with the same blinding |
| A dummy note | An explicit bit, which forces amount 0 and the last position | "Amount 0" as the test would make the registration note a dummy. The opening must really spend it, so that old wallets conflict |
| Openings and burns | They skip the freeze tree, and the circuit forces an empty output | A burn has to go below the floor anyway. Skipping the leaf needs no exception in the floor's constraint, and a freeze cannot make a migration stale |
| Opening in the sweep circuit, where it would be free | No | Every phone would download the sweep's key and prove a sweep once. It costs 1,000 constraints in the account circuit |
| Merging flagged notes before the opening | Not needed | Later operations absorb them, and that still works after the first circuit's retirement |
| A missing monthly key | The previous month continues | Using the old key under the new month lets an order for one month disclose two, and the late key could not be used until the month ends |
| A month that goes backwards | 17 constraints forbid it | It cannot happen, because the anchor contains the consumed state. But completeness of tracing should not rest on how execution assigns months |
| Does a burn change the account's version? | No | A debtor could void each approved seizure with a burn of one cent. A burn leaves the seizable amount unchanged |
| Self-payments of a held account | Approvers may count the unabsorbed ones | Otherwise a debtor empties subaccounts 1 to 63 into notes after the first seizure. Forbidding them would leave no way to move money to subaccount 0 |
| Position of hold leaves | Outside the 232 shards, under a second root | A wallet of 0.3.0 recomputes its shard and the root from the frozen accounts alone, so any hold leaf under its root would stop it |
| Notes in a sweep | 16 | A 17th costs 7,040 constraints, and 4,032 are free |
| The state's ciphertext | 128 bytes and no tag, instead of 192 | The owner decrypts the balance, position, recipient and amount from the escrowed values |

## Not built

**A lower bound on positions** would cost 43 constraints for each input, and was meant to let banks move old nullifiers to cold storage. It works only for
nullifiers that belong to a leaf. An id nullifier has none. Nor has a subaccount's first nullifier: if it went cold, the owner could start the subaccount again from a recent
state, and then repeat its tags. So the bound would cover note nullifiers and need a further mode for states, and it would show which operations spend old leaves.

**An epoch or a deeper tree.** An operation adds two leaves. At 4,000 payments/s and 1.1 operations for each, 2^42 leaves last 15.8 years, and at a constant
20,000/s they last 3.2. One more level costs 606 constraints in the account circuit, costs the sweep a note, and changes every anchor and tile. A later circuit can add it with the
same leaves, positions and nullifiers, because the present root is the first child of the deeper one.

**Closing the first circuit to opened accounts.** That circuit knows only the freeze tree, which holds about a million accounts. A hold with a floor of 0 closes it to one account, and
its retirement to all.

## Keys with other numbers of inputs

Decoding a verifying key used to require 16 input points, and execution relied on that. It now accepts 1 to 64, so `AddCircuit` checks the number itself, with the same rejection at
the same step. Rule versions 1 to 3 thus have the same outcomes.

## Checks

The dishonest witnesses take the circuit's own outputs as their public inputs, which is the best that a forger can do, and each must violate exactly one statement. A test fails if
a statement has no such witness. The honest cases use the native code, so they compare two implementations. The counts of bits, range checks, additions and assertions in
`uniqueness_tests.rs` were derived by hand before the first run, and matched. None of this is a proof of soundness or an audit.

[The review](account-circuit-review.md) has since added one constraint to the sweep.

## What the circuits' tests check

Tests fix the hash of each circuit. For each statement they give a witness that violates only that statement. They also check on the
matrices that the witness and the verifier's own inputs determine every other variable. For each row of the account circuit that restricts
those inputs, they give a witness that would pass without it.

## Counting unabsorbed self-payments

The design allowed approvers to count these notes, but until 0.5.0 [no balance inquiry did](bugs/fixed/held-debtor-moves-caught-money-into-notes.md). The rule is:

> A held account can move money from subaccounts 1 to 63 into notes for itself, and never absorb them. It cannot spend that money, and it does
> not escape a seizure either. Such a payment has a tag, and the first circuit cannot spend its note while the account is held. `sum` may therefore also include the
> output of each self-payment that has not been absorbed, if the account has been held without interruption since that payment.
>
> To count such an output, the approver must have decrypted the positions of **every operation of all 64 subaccounts**, from that payment's month up to
> the sequence number. Otherwise a subaccount that it left out could have absorbed the note and passed the money on to one that it counts. The sum would then have
> that money twice, and the seizure would create money.
