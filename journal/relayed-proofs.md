# Verifying proofs that another bank relays

## Problem

Six banks repeated the entry bank's four square roots and two G1 subgroup checks for every proof.

## Change

The entry bank checks what it did before. It sends the points' `y` coordinates with the batch as unsigned hints, 192 bytes per
proof. Omitting the fields that repeat from one body to the next returns 146 of them. The other banks check that each point is
canonically encoded, on its curve and not the identity, that `B` is in G2, and the pairing equation. They do not check that `A`
and `C` are in G1.

## Argument

1. **Hints change no result.** One is used only if its square is `x^3 + b`, and the encoding's flag selects the sign. Otherwise
   the root is computed, so a false hint costs about what every proof cost before.
2. **The pairing ignores the cofactor.** `E(Fp) = G1 x H`, where the order of `H` is coprime to `r`, so `H = rH`. For `Q` in G2,
   the reduced ate pairing `e(P, Q)` is a power of the Tate pairing, which is linear in `P` on `E(Fp) / rE(Fp)`. The equation thus
   holds for `(A, B, C)` exactly when it holds for their components in G1.
3. **Soundness carries over.** Anyone can compute those components, so a forger of a relayed proof is a forger of Groth16. A
   component may be the identity, which Groth16's soundness does not exclude.
4. **Weights.** The endomorphism preserves G1 and `H`, and multiplies G1 by `lambda`. The `48^23 > 2^128` weights are distinct
   modulo `r`, as `short_weight.rs` shows, so an equation that covers a false proof holds with a probability of at most 2^-128.
5. **No exceptional case.** The G1 formulas are complete, since `E(Fp)` has odd order. The Miller loop's divisions depend on `B`,
   or skip zeros. Every honest bank therefore gives the same answer on either backend.
6. **More encodings of a proof gain nothing.** Groth16 proofs were already malleable, and a payment's identity is its body's hash.

The tests compare each backend with the `groth16` crate applied to the components in G1, with true and false hints.

## Review

Another model read the code and the argument, without running the tests, and found no fault in soundness. It found that evidence
against a bank still used the strict rule, so a committed batch could have been evidence too. Evidence now uses the relayed rule.

## Gains

`cargo bench -p septet-curve --bench verifier -- 11 36 192` in the development profile, in us of CPU time per proof. Each figure is the median of three
runs on a Zen 5 machine with a load average of 137, and the runs differ by up to 1.6 times.

| Batch | IFMA: all checks | No G1 checks, short weights | And hints | Portable: all checks | No G1 checks, short weights | And hints | `groth16::batch` |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 11 | 175 | 168 | 146 | 734 | 636 | 542 | 1,160 |
| 36 | 115 | 100 | 70 | 542 | 375 | 331 | 979 |
| 192 | 69 | 57 | 51 | 331 | 303 | 251 | 649 |

A relayed proof without IFMA thus takes under half of the library's time, though the library makes the G1 checks. The packing's gain was not measured.
