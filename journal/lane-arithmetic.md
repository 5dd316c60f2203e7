# Lane arithmetic

## Problem

Every bank verifies every proof, and `groth16::batch` over `blstrs` takes 620 to 1,100 us for one. Seven banks at
20,000 payments/s would need about 100 cores. Almost all of that time is 381-bit multiplication.

All figures are CPU time on a shared AMD Zen 5 virtual machine. Identical code varies there by up to 1.9x within a
minute, so variants ran at the same time, six runs each, and the tables give the minimum and the mean of the medians.
The machine exposes no performance counters; statements about caches are inferences.

## Roofline

A loop of independent `vpmadd52luq` takes 0.176 ns per instruction (0.157 at best, 0.24 under load); the latency is
1.4 ns. Vector additions run beside it for free, and a 64-byte store takes 0.39 ns. With eight 52-bit limbs, a product
is 128 such instructions, a square 72 and a reduction 129.

| ns per element (`cargo bench -p septet-curve --bench field`) | Limit | Dependent chain | Independent | `blst` |
|---|--:|--:|--:|--:|
| `Fp` product | 5.7 | 7.9 | 6.1 | 31 |
| `Fp` square | 4.4 | 6.5 | 5.0 | 30 |
| `Fp2` product | 14.1 | 17.1 | 19.0 | 102 |
| `Fr` product | 2.2 | 4.8 | 2.8 | 18 |

## Representation

416 bits leave 35 spare above `p`. Limbs are signed, and sums are neither carried nor reduced. A multiplication adds
`2^12 * p` to its operand and propagates the carries, without masking, because the multiplier ignores bits above 52. The
usual alternative, adding a multiple of `p` in each subtraction, needs a separate bound for every subtraction. Here one
rule suffices: a value is a sum of at most 512 terms. A test backend counts the terms of every formula.

The scalar field has only five spare bits, so each sum there subtracts an estimated multiple of the modulus.

Seven of the eight reduction steps multiply the lowest digit by `2^-52 mod p` instead of computing a Montgomery
quotient. That removes seven multiplications from the dependency chain. Its gain was not measured separately.

## What was tried

Microseconds per proof in a batch of 125; rows of one group ran together.

| Group | Variant | Minimum | Median |
|---|---|--:|--:|
| 1 | Karatsuba tower with unreduced double-width sums, lines multiplied in pairs | 75.7 | 111 |
| 1 | The same, `Fp2` products not inlined | 71.2 | 102 |
| 1 | The previous row with every addition a function call (no `fuse!`) | 75.4 | 115 |
| 2 | Karatsuba tower | 71.3 | 102 |
| 2 | The same, `Fp2` products not inlined | 72.5 | 104 |
| 2 | **Schoolbook `Fp12`, one sum of products per coefficient** | 63.2 | 88 |
| 3 | Schoolbook | 59.8 | 91 |
| 3 | **With chains of squarings kept in registers** | 57.3 | 78 |
| 3 | The previous row, doubling with two reduced squares instead of a sum of products | 59.7 | 79 |

**Wrong guess: fewest multiplications wins.** The first version followed scalar libraries: 5,835 multiplier instructions
per line. A profile showed a third of the time outside the multiplication kernels. A double-width `Fp2` value is 2 kB,
or all 32 registers, so each Karatsuba addition went through memory, and the loop body was several times the
instruction cache. The schoolbook form needs 8,460 multiplier instructions per line, 45% more, but accumulates in
registers. It is 11 to 14% faster overall, and it removed the double-width type and the `Fp6` layer.

**Wrong guess: the copies come from codegen units.** About a third of the instructions between kernels were copies. With
`codegen-units = 1` their number hardly changed (74.2 against 72.0 us, within noise). Kernels that take references and
return finished values removed most of them. The same fault later took 40% of a Poseidon hash, where an array of
factors was built by value; borrowing them cut the minimum from 5.7 to 3.0 us, against 31 us in `blstrs`.

## Run-time selection

Generic code cannot carry `#[target_feature]`. Inlining whole algorithms into one such function would give huge
functions and slow builds. So multiplications are out-of-line kernels, and `fuse!` compiles one formula at a time with
the features enabled. Every constructor checks the CPU, which makes a value the proof that its methods may run.
`septet-curve` erases the backend type at its boundary, so dependent crates do not compile its algorithms again.

The portable backend is the one-lane case of the same code. It first verified about 1.1x as fast as `groth16::batch`;
[affine steps](portable-arithmetic.md) raised that. Its variable-base multiplication in G1 and G2 is about half as fast as that
of `blst`, which splits scalars by an endomorphism. Before the affine steps, its tests also passed on AArch64 under
`qemu-user`.
