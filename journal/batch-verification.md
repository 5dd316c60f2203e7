# Batch verification

## Problem

With [eight-lane fields](lane-arithmetic.md), the number of multiplier instructions decides the cost of a proof. Workers
often verify only 16 to 128 proofs at once, so the fixed cost of a batch counts too. The verifier must accept exactly
the proofs that `blst` accepts.

## Roofline

| Stage | Multiplier instructions per 8 proofs | us per proof at 0.176 ns |
|---|--:|--:|
| Four exponentiations for square roots | 388,000 | 8.5 |
| Subgroup checks and weights of `A` and `C` | 675,000 | 14.9 |
| Miller loop: G2 steps, which include the check of `B` | 430,000 | 9.5 |
| Miller loop: 68 line products | 575,000 | 12.7 |
| Total | 2,068,000 | 45.5 |

The best run reached 57 us per proof in a batch of 125. In the profile, multiplication kernels take 76% of the time.

Median of nine alternating rounds, us per proof, on a shared Zen 5 machine with all cores busy
(`cargo bench -p septet-curve --bench verifier`):

| Batch | 1 | 4 | 16 | 29 | 64 | 256 | 1,024 |
|---|--:|--:|--:|--:|--:|--:|--:|
| `groth16::batch` | 2,891 | 1,288 | 909 | 824 | 787 | 775 | 726 |
| portable | 3,125 | 1,269 | 825 | 752 | 696 | 695 | 649 |
| IFMA | 935 | 232 | 114 | 96 | 82 | 75 | 73 |

These figures precede the [affine steps](portable-arithmetic.md), which IFMA takes in G2 above 64 proofs.

## Decisions

"Counted" gains come from instruction counts. Measured ones compare minimums of builds that differ in that change only.

| Change | Gain |
|---|---|
| The G2 check compares `psi(B)` with the Miller loop's own `[z] B` | counted: 7 us per proof |
| Weights are sums of the multiples that the G1 check computes anyway | counted: about 2 us per proof, and no bucket cost for small batches |
| Final exponentiation with one element's coefficients in six lanes | measured: 0.45 ms per batch (5 proofs: 1.29 to 0.82 ms) |
| The key's three pairs use the free lanes of the last group | measured: 0.12 to 0.16 ms, in five of eight batch sizes |

**Complete formulas cost nothing.** Jacobian doubling is 15% cheaper, but the complete addition shares reductions and is
25% cheaper than the Jacobian one. Over 126 doublings and 40 additions they tie, and the complete formulas have no
exceptional case for a point of order 3 or 13 to reach.

**Weights.** Digits at adjacent bit positions would need only 27 additions. But then `u + 2v = -u + 2(u + v)` for some units `u`
and `v`, so distinct digit strings give equal weights. Each window now leaves one bit free; `weight.rs` has the proof.

## Not built

| Option | Estimate | Why not |
|---|---|---|
| Uncompressed proofs | 16 to 20% less time (profile, and a build that decompresses twice) | 192 more bytes per payment on every link and in every batch store, and a non-standard format |
| No subgroup check of `A` and `C`, whose torsion the pairing ignores | counted: 18% | accepts proofs that other verifiers reject |
| 64-bit weights | counted: 4% | weaker than the library |

## Finding invalid proofs

Decoding, the G1 checks and the weighted points are computed once. Malformed proofs drop out there. If the combined
equation fails, each failing set splits in eight, and eight sets are checked at once, one per lane, each with its own
final exponentiation. A round costs about 5 million multiplier instructions plus 1 million per proof of its largest set;
a bisection step that uses all lanes for one set costs about 2 million before its proofs.

| us per proof, IFMA | 1% invalid | 10% | 50% | 100% |
|---|--:|--:|--:|--:|
| Batch of 16 | 160 | 302 | 475 | 456 |
| Batch of 128 | 146 | 264 | 482 | 545 |

The worst case costs less than the library needs for valid proofs, and only the entry worker pays it. The search does
not reuse the first pass's Miller products. That would save its first round's per-proof part, a fifth of a search at the
entry worker's 10 to 30 proofs, but the key's pairs would first have to be divided out of those products.
