# The baseline, and the first full-size runs

**Baseline: `925c218`** (tag `baseline`), the first commit at which the demo and the benchmark both ran. It verifies with
`groth16::batch` and proves with bellman. Poseidon and the Jubjub arithmetic were already in vector lanes, and the store
already had its own index, so the comparison understates the total gain.

All runs: seven banks and the generator on one 32-core machine with AVX-512 IFMA, simulated proofs,
`capacity.toml --preload-scale 0.01 --duration-scale 0.1 --rate-scale R`.

| Baseline, offered per s | 2,000 | 3,000 | 4,000 | 5,000 |
|---|--:|--:|--:|--:|
| Certified per s | 1,956 | 2,950 | 3,645 | 3,906 |
| p50 / p99, ms | 117 / 316 | 178 / 469 | 652 / 2,922 | 926 / 8,571 |

Its highest sustained rate is about 3,000 payments/s; at 4,000 the queue grows. Then the baseline and `ffa9464` ran
alternately at 2,000/s:

| | p50, ms | p99, ms | CPU of seven workers, ms per payment |
|---|--:|--:|--:|
| Baseline | 117, 107, 108 | 316, 291, 348 | 9.4, 9.6, 9.4 |
| `ffa9464` | 40, 40, 40 | 141, 109, 132 | 3.5, 3.6, 3.5 |

The verifier is 9 times faster, yet the workers' CPU time fell only 2.7 times. At this rate a batch has two or three
proofs, and the fixed cost per call dominates. Per bank it is 500 us per payment at 2,000/s, 217 us at 8,000/s and 134 us
at 20,000/s. Spare CPU buys latency, and load makes batches larger by itself.

## Builds behind the published figures

| Section of the performance page | Build | Later changes to the code that it measures |
|---|---|---|
| Seven banks on one 32-core machine | `b7af184` | None |
| Wallet | `f9d4783` | `b7af184`: a lookup before a refusal, and a larger buffer budget |
| Both sections on separate machines | `2028915` | The same, and `f9d4783`: admission after 3 s without a checkpoint |
| Cryptography | `b663ebc` | None |
| Console | `b663ebc` | Downloads between consoles may run 50 ms ahead of their rate limit |
| The store | `b663ebc` | The tags and the page size of public notes |

The two builds before `b7af184` also ran on one machine. Their p99, in ms:

| | `peak` | `outage`, whole run | `wasted-turns` | `capacity` | `invalid-proofs` | Query flood |
|---|--:|--:|--:|--:|--:|--:|
| `2028915` | 235, 227 | 507, 496 | 670, 664 | 223, 265 | 203, 219 | 201 |
| `f9d4783` | 228 | 502 | 674 | 182 | 224 | 214 |

Several one-machine figures of `b663ebc` were worse than those of `b772d44`: `wasted-turns` had been 908 to 970 ms, and `peak` 222 to
231 ms. The two builds therefore ran alternately, with `wasted-turns.toml --duration-scale 0.4 --preload-scale 0.01`.

| | p99, ms | Worker CPU per payment and bank, us |
|---|--:|--:|
| `b772d44` | [infinite](admission-control.md#a-collapse-below-capacity), 861, 694 | 382, 196, 188 |
| `b663ebc` | 679, 686, 680 | 184, 189, 189 |

That shows no regression in this workload. The others were not alternated.
