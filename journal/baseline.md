# The baseline, and the first full-size runs

**Baseline: `925c218`**, the first commit at which the demo and the benchmark both ran. It verifies with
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

The performance page and the recovery times are of `010bdf3`. One run with `2ab9af5`, which handles payments identically, was worse
for `peak`: p99 was 321 ms, mostly from one unexplained second with a median of 610 ms. Its overload run certified 15,657/s.
Alternating half-length runs of `peak` on 1% of the state gave 219 and 218 ms for `b7af184`, and 222 and 218 ms for `2ab9af5`.

The overload figure that was published for `b7af184`, 81%, was wrongly attributed: the wrapper that confined the banks still
started `2028915`. The present 86% is no gain. Goodput was 15,270/s then and is 14,761/s now, and the best five seconds are lower.

Earlier builds on one machine had this p99, in ms:

| | `peak` | `outage`, whole run | `wasted-turns` | `capacity` | `invalid-proofs` | Query flood |
|---|--:|--:|--:|--:|--:|--:|
| `2028915` | 235, 227 | 507, 496 | 670, 664 | 223, 265 | 203, 219 | 201 |
| `f9d4783` | 228 | 502 | 674 | 182 | 224 | 214 |
| `b7af184` | 227, 339, 220 | | 683 | 320 | 222 | 215 |

Several one-machine figures of `b663ebc` were worse than those of `b772d44`: `wasted-turns` had been 908 to 970 ms, and `peak` 222 to
231 ms. The two builds therefore ran alternately, with `wasted-turns.toml --duration-scale 0.4 --preload-scale 0.01`.

| | p99, ms | Worker CPU per payment and bank, us |
|---|--:|--:|
| `b772d44` | [infinite](admission-control.md#a-collapse-below-capacity), 861, 694 | 382, 196, 188 |
| `b663ebc` | 679, 686, 680 | 184, 189, 189 |

That shows no regression in this workload. The others were not alternated.
