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
