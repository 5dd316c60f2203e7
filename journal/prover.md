# Prover

## Problem

A payer waits for the proof, and proves again after each freeze. `bellman` takes 2.4 to 3.1 core-seconds for the payment
circuit, nearly all of it in five multi-scalar multiplications.

## Design

- **Three sums instead of five.** `H`, `L` and `r * B` in G1 only occur together in `C`, so they share one sum, with a
  wider window and one pass over the buckets.
- **Affine additions that share an inversion**: 1,490 multiplier instructions per eight, against 2,440 for projective
  buckets. The usual difficulty is two additions to one bucket in one batch, and the witness's bits all fall in
  bucket 1. Here a bucket holds one point; a second arrival moves both to a queue, and their sum arrives again later. No
  sorting or retry list is needed.
- **Six transforms instead of seven**, since `c` needs no evaluation on the coset, and no reordering between them.
- **No matrices in the wallet.** The circuit evaluates its rows directly, and the key lists its queries' variables.

With equal randomness the proof equals `bellman`'s, which a test checks on both backends.

## Results

Minimum of at least three runs on a shared, busy Zen 5 machine (`cargo bench -p septet-proof --bench prover`). Ranges
cover two runs with different load.

| ms | Septet | `bellman`, same run |
|---|--:|--:|
| One thread, IFMA | 291 to 411 | 2,433 to 3,104 |
| One thread, portable | 1,556 | 2,988 |
| Eight threads, IFMA, wall time | 83 to 107 | 530 to 632 |

So the algorithm alone gives about 1.9x, and the lanes about 4x more. Witness generation takes 5 to 9 ms.
[Later changes](portable-arithmetic.md) cut the portable time by 23%.

The sums need the equivalent of about 3.7 million additions, or 120 ms at the multiplier's limit. In a G1 sum of 70,000
points, the multiplication kernels take 47% of the time and moving points into buckets 22%: each window streams 9 MB of
points, which exceeds the core's cache. That was not pursued, because the proof is no longer most of a payer's wait.

**Surprise: key loading.** `groth16::Parameters::read` took 87 ms without subgroup checks, as long as a proof on eight
threads. The queries are now decoded in parallel: 44 ms on eight threads of the busy machine, the key's hash included.

## Cost

Bucket addresses depend on the witness, as in `bellman`. Constant-time table scans would need 64 projective additions
per point instead of about 22 affine ones, an estimated 4 to 5x the time.

## Rejected: omitting `B` in G1

The proof for `r = 0` needs no sum for `B` in G1, and took 0.89 of the time. Returned as `(A / t, t * B, C)` for a uniform `t`, it has the
simulator's distribution **unless `A` is the identity**. We had argued that this is negligible for any parameters, because
`A = alpha + sum of a_i * u_i(tau)` depends on the witness's fresh randomness. That is false:

1. If `tau` is the domain's element for row `j`, then `A` is `alpha` plus the left factor of that one row.
2. If that factor is a bit of the witness, such as one of a note's position, and `alpha = -1`, then `A` is the identity exactly when the bit is 1.
3. No `t` hides the identity, so the proof, or the wallet's failure to submit one, shows that bit. Groth16's `r * delta` makes `A` uniform for every `tau`.

One honest contribution to the ceremony excludes such parameters, but the present prover's `A` is uniform without that assumption. Refusing a `tau` in the domain closes this
example only: we have no proof that no other `tau` and `alpha` make `A` vanish for some witnesses. Falling back to the full prover when `A` is the
identity restores the distribution, but the proving time then shows the same bit.
