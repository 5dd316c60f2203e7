# A vector backend for AVX2

## Problem

On 32 Zen 3 cores, which have AVX2 but no AVX-512, the main job missed deadlines in every run. The seven workers took 2,800 us of
the 3,800 us of CPU time per payment, most of it in [one-lane arithmetic](portable-arithmetic.md). The targets were verification four
times as fast as `groth16::batch`, and half the prover's time. **The main job now passes, and both targets are missed:** a wallet's
proof verifies about 3.4 times as fast, and proving takes about 0.6 of the time.

All figures are from a virtual machine with 32 AMD EPYC cores of Zen 3 (family 25, model 1), unless they are marked as counted.

## Options

These are counts of vector operations for four products in the base field. Only the last row was built here.

| Representation | Product | Reduction | Also needs |
|---|--:|--:|---|
| 14 integer limbs of 28 bits, `vpmuldq` | 392 | About 450 | Carries before most products, and values of 448 bytes |
| 9 digits of 44 bits in `f64`, unreduced sums | 340 | 410 | 32 per factor, and a larger radix for sums of 512 terms |
| 8 integer limbs of 50 bits, multiplied as `f64`, unreduced sums | 304 | 380 | 46 per factor, and a second representation for the scalar field |
| **8 digits of 48 bits in `f64`, always reduced** | 271 | 332 | 46 per addition |

A prototype of the third row, in generated assembly, verified relayed proofs twice as fast as the portable backend on Zen 4. Its radix of 2^400
is too small for the largest sums that the interface allows, so its bounds could not have been proved as they stood.

We expected unreduced sums to win, as they do [with IFMA](lane-arithmetic.md). But AVX2 must convert each factor to `f64`, which costs as
much as one reduced addition, and the formulas have about as many factors as additions. Reducing every result is therefore no dearer by count.
It needs one invariant instead of term counts, and the scalar field runs the same code with six digits. The [proof](../docs/arithmetic.md#why-the-avx2-backend-is-exact) is short.

**No generated assembly.** The prototype found that the compiler spills registers when the kernels are intrinsics. Here the five instructions
of one digit product are a volatile `asm!` block, and its operands are volatile loads. The compiler keeps their order and still allocates the
registers. The product's kernel accesses the stack three times, and the constants come from `const fn`.

**The rounding mode** is tested in every Montgomery reduction, by adding 0.25 and 0.75 to a large number. A check in the constructors would
not cover a value that moves to another thread.

## Results

Each cell is one run, in us of CPU time per proof, of `cargo bench -p septet-curve --bench verifier` or a loop over the same calls.
The last column is from another run of the same kind of machine, and is the tenth percentile of its calls, not the median.

| Proofs in a call | `groth16::batch` | Portable | First AVX2 version | Final |
|---|--:|--:|--:|--:|
| 11 from wallets | 857 | 546 | 334 | 308 |
| 36 from wallets | 720 | 413 | 260 | 225 |
| 256 from wallets | 660 | 390 | 215 | 194 |
| 11 relayed, with hints | | 394 | 253 | 233 |
| 36 relayed | | 282 | 169 | 149 |
| 256 relayed | | 256 | 128 | 117 |
| Creating one proof of the first circuit on one thread, ms | 2,700 with bellman | 1,116 | 720 | 675 |

In the scalar field, the first version took 15 ns per product against 22 to 33, and 24 ns for a sum of three against 75 to 86.

The IFMA kernels did not change. On a shared Zen 5 machine, a batch of 64 took 65 and 70 us per proof before, and 66 and 66 after.

The final version has two more changes. They were timed only together, so their own gains are counted:

| Change | Counted gain |
|---|---|
| An accumulator starts with its first product, and the columns are written in place | A product has 420 instructions instead of 488, a square 279 instead of 346 |
| A sum of up to three products skips the linear reduction | 76 of about 1,600 operations of a product in `Fp2` |

The first proof assumed that each folding constant is as large as half the modulus, which gave an invariant of 3.5 times the modulus. The
seven actual constants add up to only 0.62 times the modulus, which allows 1.6 and the second change.

### The main job

`fa8179a` and this version ran `workloads/main-job.toml` alternately, three times each. This version also has the
[larger verifier calls](verifier-fixed-cost.md) and the other changes since that release.

| | `fa8179a` | This version |
|---|---|---|
| Payments that missed their deadline | 4, 15,144, 7,844 | 0, 0, 0 |
| p99 without faults, ms | 1,119, 1,551, 1,394 | 330, 263, 434 |
| p99 with two banks down, ms | 1,055, 1,414, 1,277 | 352, 866, 430 |
| p99 during the recovery, ms | 2,411, and twice beyond the deadline | 616, 697, 595 |
| All workers, us per payment | 2,667, 2,822, 2,815 | 1,900, 1,911, 1,909 |
| All validators, us per payment | 698, 688, 685 | 729, 718, 703 |
| Revealing 50,000 payments, s | 12.0, 14.3, 11.6 | 7.5, 7.1, 7.7 |

The cores are still 82% busy without faults, and 91% during the recovery. The targets of 40% less CPU time, a p99 of 300 ms and a reveal in 4 s are missed.

## Distance to the roofline

A digit product is two multiply-adds and two additions, and Zen 3 has two pipes for each. At four operations per cycle, a product and its
reduction would take 151 cycles, and a square 125. A square measured 68 ns in the first version, which is about 190 cycles if the clock is 2.85 GHz. We could
not read the clock, and do not know whether shared register ports or a sibling hardware thread explain the difference.

| Share of the samples | 36 relayed proofs | The prover, with its key generation |
|---|--:|--:|
| Products and Montgomery reductions in lanes | 56% | 56% |
| Additions | 10% | 7% |
| Copies, gathers and the formulas' own code | About 18% | About 25% |
| `blst`: the final exponentiation and inversions | About 12% | 2% |

Four times the library's speed needs another 15%, and half the prover's time 17%. That is about half of the time in copies and additions, or kernels at their limit.

| Not built | Counted gain |
|---|---|
| Interpolating a line's product before its reductions | 5% of a relayed proof, for another operation in every backend |
| Removing the accumulators' biases once per sum instead of once per product | 2% |
| Karatsuba's method within a product | 13% of a product in `Fp`. The digit sums of `Fp2` would overflow the accumulator |
| Affine steps in G1, as in one lane | Under 5% of a wallet's proof, and only in large calls |
