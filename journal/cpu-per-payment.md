# CPU per payment

## Problem

With stable leaders and speculative execution, a bank uses about 385 us per payment at 8,000/s: 125 in the validator and 260 in the worker.
The release used 265, on another machine. The targets are at most 265, and 45,000/s with seven banks on 32 cores. **Both are missed.**

## Profile

The machine with IFMA had a load average of 130 to 230, and gave the benchmark about a fifth of its cores. Every run at 8,000/s was therefore
overloaded, and no figure per payment could be taken there. A lower niceness did not help, because the scheduler shares the cores between autogroups.
These are ranges over two or three such runs, in percent of a role's samples:

| Worker | | Validator | |
|---|--:|---|--:|
| Other banks' proofs | 40 to 41 | Kernel, in all | 30 to 36 |
| Wallets' proofs | 11 to 14 | Lookups for backups that the starved generator cancelled late | 6 to 12 |
| HTTP, with three requests per payment | 15 to 19 | Preparation | 10 to 11 |
| Signature checks | 1.5 to 2.5 | Signature checks | 8 |
| Kernel, in all | 12 to 23 | Commit | 5 |

Outside the proofs, the profile is flat. In the validator's replay at 8,000/s, a block caused 38 context switches, and the scheduler's
functions took about a sixth of the time, or 25 us per switch on this virtual machine.

## Runtime threads

A task that wakes several others also wakes idle threads of the runtime, which mostly find no work. We varied the number of runtime
threads on an idle Zen 3 machine without IFMA, at 2,000/s with 30 ms round trips. That gave 85 blocks a second, so the costs per block are nearly those of
8,000/s. Three runs each, with CPU time in ms per second and process:

| Threads in each process | p50, ms | p99, ms | Validator | Its switches per s | Worker | Its switches per s |
|--:|--:|--:|--:|--:|--:|--:|
| 4 | 111, 110, 109 | 266, 177, 168 | 601, 599, 525 | 4,200 | 1,920, 1,909, 1,777 | 4,800 |
| 2 | 113, 112, 111 | 187, 187, 178 | 558, 538, 494 | 3,300 | 1,837, 1,845, 1,731 | 4,000 |
| 1 | 112, 114, 112 | 160, 205, 164 | 450, 465, 408 | 2,300 | 1,701, 1,784, 1,593 | 2,700 |

We then changed one setting at a time on such a machine, at 1,500/s for 8 s, in three rounds. CPU time is in us per payment and bank:

| Cumulative change | p50, ms | Validator | Worker | Saving at 8,000/s, calculated |
|---|--:|--:|--:|--:|
| Four threads in each process | 106.6, 106.7, 106.1 | 322, 344, 331 | 994, 1,039, 1,008 | |
| One in the validator | 108.4, 106.7, 108.0 | 256, 270, 259 | 985, 1,015, 980 | 13 |
| Consensus certificates leave with the next vote | 108.7, 108.9, 107.1 | 247, 257, 241 | 1,004, 1,015, 965 | 2.5 |
| One in the worker | 112.6, 111.7, 110.8 | 249, 251, 246 | 929, 942, 913 | 12.5 |
| Instead, one for its links and three for HTTP | 111.0, 109.0, 108.8 | 254, 246, 243 | 973, 948, 933 | 8 |

A broadcast is six socket writes, and a quorum four signature checks, which one thread makes in turn. We hoped to win that time back by verifying a group
during its ledger check. With all of these changes and a freeze and a reveal, p50 was still 110.1, 109.5 and 111.2 ms against 107.0, 106.1 and 107.8, for 29% less
CPU time in the validator and 9% less in the worker. **We kept four threads**, because no saving was to cost latency. [Later](account-operation-profile.md#each-change) we chose two.
`experiments/one-runtime-thread` has the patch.

It has the deferred certificates, and separate HTTP threads. In three more alternating pairs, on a host with other load, the validator took 4 to 9% less time and the worker
between 4% less and 4% more. In the one undisturbed pair, p50 was 108.9 ms against 108.7. **That is about 4 us at 8,000/s, so the target is still missed.**

## The generator

On the machine with IFMA, its 300 to 470 us per payment at 8,000/s include the network emulator, with a third of the samples at 5,000/s, and the real wallets' proofs. Without
the emulator it takes 150 us at 10,000/s, real wallets included. Simulated proofs and checkpoint signatures were already a small part. The rest is flat: three HTTP/2 requests, their timers and the kernel.

We guessed that six threads contend for the connections' locks, and gave each connection and its wallets one thread. **That saved nothing** at 10,000/s on 12 cores:
154, 152 and 146 us against 153, 153 and 149. Its lag at p99 was 21 to 28 ms against 31 to 54, but the banks changed too. Higher rates were not compared.

## Tried or calculated, and not kept

| Change | Gain, us per payment at 8,000/s | |
|---|--:|---|
| Verifying a group during its ledger check | None, and 0.8 ms less latency at entry | A double spend then reaches the verifier, which a test forbids |
| Merging the HTTP writes of one poll | About 3 | Calculated. The server's tests of its memory limits failed or hung with the added buffer |
| The IFMA backend of `curve25519-dalek` | About 4 | Estimated from the profile. It needs a compiler flag in every build |
| No purging of freed memory by the allocator | 0.4 of 62 in the replay | Measured once |
| A table of multiples for each bank's Ed25519 keys | About 4 | Calculated. It needs our own signature check, on which all banks must agree |
| One final exponentiation for both halves of a split call | About 4 | Calculated |
| Not splitting a call | About 7 | Calculated. It costs 1.8 ms of latency |

## Roofline

| Per payment and bank, us | 8,000/s | 45,000/s | Basis |
|---|--:|--:|---|
| Verification | 85 | 54 | Six [relayed proofs](relayed-proofs.md#gains) to one from a wallet, in calls of 36 and 11, or of 192 |
| Validator | 70 or more | 23 or more | 0.55 cores at 2,000/s; the replay |
| The worker's other work | About 40 or more | About 20 | A third of the worker's profile under overload |
| Budget | 265 | 59 | 32 cores are 711 us per payment, of which the generator takes about 300 |

At 45,000/s, verification alone takes nearly the whole budget. Even with the generator on another machine, the budget of 102 us leaves no idle time.
At 8,000/s the sum is below the target, so the rest is the cost of 100 blocks and 700 batches a second on idle virtual cores, where each wake-up is slow. We infer that, and
have no profile of it. Fewer blocks and batches would cut it, at the latency that they were introduced to save.
