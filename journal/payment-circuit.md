# Payment circuit

This is the first circuit, which only ledgers of 0.3.0 or earlier have. [Account circuits](account-circuits.md) have replaced it.

**Problem.** The circuit must stay below 2¹⁵ constraints, or the prover's FFTs and largest multi-scalar multiplication
double. It must also be small enough to read, since one missing constraint creates money.

Times are from one thread of a shared machine, in the optimized development profile.

## Constraints

| Part | Constraints |
|---|--:|
| Account id, two input commitments and two paths of depth 21 | 13,799 |
| Nullifiers | 591 |
| Amount ranges, balance and flags | 266 |
| Freeze comparison | 496 |
| Freeze leaf and path of depth 14 | 4,483 |
| Bits of `r`, and `R = r·G` | 1,256 |
| `S = r·PK`, keystream and ciphertext | 3,061 |
| Output commitments | 593 |
| Input rows | 16 |
| **Total** | **24,561** |

## Changes from the starting design

Each difference is calculated from the gadgets' sizes. The alternatives were not built.

| Change | Constraints | Reason |
|---|--:|---|
| One four-input commitment instead of a nested hash | About -950 | Nesting hides the owner of a deposit, but deposits name their account. |
| Keystream and blinding from one permutation instead of four hashes | About -880 | Width 5 has four rate elements. |
| Two range checks instead of comparing canonical bits | No canonicity check | No gap exceeds 2²⁴⁷, so `id + p` cannot arise. See [freeze-tree.md](freeze-tree.md). |
| Freeze path of depth 14 instead of 10 | About +1,210 | The price of that, and of private gap lookups. |

Two savings were declined. Incomplete Montgomery formulas would save about 1,200 constraints, but need an argument for
each exceptional case. Three-bit windows for `G` would save about 250, but need a second selection gadget; now one
four-way selection serves both multiplications and all paths.

## Builder

`bellman` gadgets build every linear combination during each proof. This circuit has 579,747 nonzero coefficients, most
of them from Poseidon's partial rounds. Its builder is generic over what a wire records, so that proving records values only.

| Step | Time |
|---|--:|
| Synthesis with linear combinations, best of 5 | 86 ms |
| Synthesis of values only, with a check of every constraint, best of 5 | 12 ms |
| Test parameters with `groth16::generate_random_parameters`, one run | 17.7 s |
| Test parameters with closed-form Lagrange values and byte tables, one run | 4.4 s |

The byte tables were later replaced by the fixed-base multiplier of `septet-curve`, which was not timed separately here.

The values-only pass also names the statement that a witness violates. The tests use that: 38 dishonest witnesses, built
from bare field elements, must each violate exactly one statement. That is evidence, and no proof of soundness.

## The statement

The notation is that of [Payments](../docs/protocol/payments.md).

The 15 public inputs are, in order: `anchor`, `freeze_root`, two nullifiers, two commitments, `withdrawal_amount`,
`PK.u`, `PK.v`, `R.u`, `R.v`, the three ciphertext elements, and the low 254 bits of the body hash as a little-endian
integer.

The prover knows `spending_key` and `home_bank`, which give `sender`; two input notes with their paths; the amounts; the
change's blinding; the recipient and flag of output 1; a gap with its path; and the 252 bits of `r`.

| Statement | Constraint | Prevents |
|---|---|---|
| `InputExists` | Both inputs have owner `sender`. Input 0 is under `anchor`. Input 1 is too, unless its amount is 0. | Spending an invented or foreign note |
| `SenderRegistered` | Both input flags are bits, and that of input 0 is 1. | A sender without an escrowed identity |
| `Nullifier` | Each nullifier derives from its commitment, and from the position whose bits select the path. | Two nullifiers for one note |
| `DistinctInputs` | The nullifiers differ. Execution checks this too. | Counting one note twice |
| `AmountRange` | The four note amounts are below 2⁶⁴. | Negative amounts |
| `Balance` | The inputs equal the outputs plus `withdrawal_amount`. | Creating money |
| `SenderInGap` | `sender - first` and `last - sender` are below 2²⁴⁷. | A frozen sender |
| `GapExists` | The gap's leaf is under `freeze_root`. | An invented gap |
| `EphemeralKey` | `R = r·G`. | Having another payment's `R` decrypted |
| `EscrowCiphertext` | The ciphertext is as above, with `S = r·PK`. | A false or unreadable escrow |
| `OutputFlag` | The flag of output 1 is a bit, and is 0 unless `recipient = sender`. | Passing on a registration |
| `ChangeCommitment` | Commitment 0 has owner `sender` and the flag. | Paying through the change, which is not escrowed |
| `OutputCommitment` | Commitment 1 has the escrowed recipient and amount, and blinding `k4`. | An escrow that describes another note |

Both scalar multiplications use the complete twisted Edwards addition law. The circuit relies on the verifier for two
facts: `PK` is on the curve, and `withdrawal_amount` is below 2⁶⁴.

The first circuit has 24,561 constraints and 24,720 variables. The last 16 constraints are `input · 0 = 0` for the
constant 1 and each public input, which makes a proof bind the body hash. The order of variables and constraints is that
of `septet_proof::circuit::ConstraintSystem::synthesize`, and a test fixes its hash. Another test checks on the matrices
that the witness, `withdrawal_amount`, `PK` and the body hash determine every other variable.
