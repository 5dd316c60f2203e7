# Verification and proving without IFMA

## Problem

The portable backend ran formulas that were chosen for [eight lanes](lane-arithmetic.md), where reductions are shared
and sums are free. In one lane neither holds. It verified 1.1 times as fast as `groth16::batch`. The targets were 2
times, and half the prover's time, with the same proofs accepted. **Both were missed.** The first round reached 1.4 to 1.8
times and 0.77 of the time. The [second round](#second-round) has the final figures.

## Method

Identical code varies by 1.7x between cores of the shared Zen 5 machine. So the variants of a comparison ran at the same
time, pinned to one core, and each figure is the median of three ratios of their CPU times. Builds with the same IFMA
code then differ by about 1%. No ARM processor was measured.

## Roofline

Products and squares in `Fp` per proof, counted, with 3 for a product in `Fp2` and 2 for its square:

| Stage | Before | After |
|---|--:|--:|
| Four exponentiations for square roots | 1,830 | 1,830 |
| Subgroup checks and weights of `A` and `C` | 3,040 | 2,310 |
| Miller loop: G2 steps and the lines' values | 1,960 | 1,450 |
| Miller loop: 68 line products | 3,670 | 1,630 |
| Total | 10,500 | 7,220 |

In a batch of 100, the multiplication routines of `blst` now take about 73% of the time, and additions and copies most
of the rest. A factor of 2 needs 12% less time, or nearly half of that rest. In a G1 sum of 70,000 points they take
about two thirds. So even free additions and memory accesses would only just halve the prover's earlier time.

## Results

`cargo bench -p septet-curve --bench verifier`, median of three runs:

| Batch | 1 | 10 | 32 | 64 | 250 |
|---|--:|--:|--:|--:|--:|
| Speed of the portable backend, relative to `groth16::batch` | 1.19 | 1.44 | 1.60 | 1.75 | 1.76 |

A batch has a fixed cost of about five proofs, in the final exponentiation, the key's pairs and 240 inversions.

CPU time relative to the earlier code. Each row includes the changes above it.

| Change | Batch of 10 | 32 | 250 | One proof created |
|---|--:|--:|--:|--:|
| Affine G1 and G2 steps, monic lines, the final exponentiation of `blst` | 0.79 | 0.73 | 0.72 | |
| Inlined additions, squaring in place | 0.74 | 0.66 | 0.65 | 0.88 |
| Buckets summed by rows and columns | | | | 0.81 |
| G2 denominators inverted through their norms | | | | 0.77 |
| All changes, on IFMA | 1.00 | 1.00 (29) | 0.97 | 0.94 to 1.01 |

The first row's parts were not measured separately.

**Affine steps.** All points of a batch take each step together and share one inversion. A zero denominator proves that
a point is outside its subgroup, so that point is rejected; the arguments are at `multiply_affine` and
`AffineLineGenerator`. The subgroup equations and the weights are unchanged. The projective formulas remain for small
batches: in G2 up to 1 proof in one lane and 64 in eight, and in G1 up to 5 proofs in one lane and always in eight.

**Monic lines.** Divided by the `y` of its G1 point, an affine line is `b + a * w^2 + w^3`. Its product with the
accumulator needs 8 products in `Fp2` by interpolation, instead of 18. The curve's equation gives a tangent's offset from
the inverse of `y`, which saves one more.

## What failed

| Attempt | Result |
|---|---|
| Inlined addition with the modulus as a constant | Each subtraction with borrow compiled to about eight instructions. Hiding the constant and inlining `scale` gained 4 to 5%. |
| Reading a product word by word, to avoid failed store forwarding | Within 1.5%, although the profile attributes much time to those loads |
| Copying bases into the cache in blocks of 128 | 1 to 2% slower |
| Skipping the product for a weight's digit without rotation | Within noise |
| Splitting scalars by the endomorphism | 3% faster on one thread. On eight threads its fewer tasks took 89 ms instead of 52, or 62 ms with only the two smaller sums split. |

## Not built

| Option | Estimate | Why not |
|---|---|---|
| Tables of the key's multiples | about 20% of the prover | building them costs more than a proof, and storing them 16 times the key's size |
| A four-lane AVX2 backend | counted: up to twice the products per cycle | a third set of kernels, which gains nothing on ARM. It was [built later](avx2-backend.md) |

## Second round

Each change's own effect on CPU time, by the method above, with a batch of 64:

| Change | Verifier | Prover | Kept |
|---|--:|--:|---|
| Doubling in G1 with 6 products instead of 7, by the curve's equation | 0.98 | | yes |
| A register barrier instead of `black_box`, and a selection instead of a third carry chain in a sum | 0.99 | 0.99 | yes |
| Three of the four square roots by `blst`, whose squares skip the final subtraction | 0.98 | | yes |
| No negation in a bucket addition whose signs agree | | 1.00 | yes |
| The proof for `r = 0`, returned as `(A / t, t * B, C)`, which needs no `B` in G1 | | 0.89 | [rejected](prover.md#rejected-omitting-b-in-g1), so the shipped prover takes about 0.75 of the release's time instead of the 0.67 below |
| Own ADX assembly for `Fp2`, as two sums of two products with one reduction each | 0.98 | 1.02 | no |

The guess that assembly for this one modulus would beat `blst` was wrong: a product in `Fp` took 48 to 59 ns against 46 to
54 ns on the same busy core, and 59 to 74 ns in plain Rust.

Release `0cf39a3` and the first five changes ran alternately, three times each, on an idle AMD EPYC that has no IFMA, with
`RAYON_NUM_THREADS=1`. The verifier's proofs are simulated and the prover's real.

| | `0cf39a3` | Changed | Target |
|---|--:|--:|--:|
| Speed relative to `groth16::batch`, batch of 16 | 1.03 to 1.06 | 1.60 to 1.75 | 2 |
| Batch of 64 | 1.05 to 1.16 | 1.75 to 1.78 | 2 |
| Batch of 256 | 1.01 to 1.10 | 1.88 to 1.99 | 2 |
| One proof, median and range of six, ms | 1,557 (1,522 to 1,607) | 1,037 (1,014 to 1,065) | 779 |

**Why the verifier misses.** Most of its time is in the multiplication routines that the library uses too, and a batch's fixed cost of
about five proofs is 7% at 64 and 24% at 16. The remaining large savings remove work: the square roots and the checks in G1.

**Why the prover misses.** In its profile, the multiplication routines of `blst` take 65%, the additions and copies of the bucket
sums about 24%, and the kernel 4%. At 0.67 of the release's time, the products alone are therefore 0.43. Reaching 0.5
would need everything else to shrink by 70%, so it takes fewer products or a wider multiplier: the two options under "Not built".
