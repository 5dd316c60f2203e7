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

At 8,000/s, one thread would save about 17 us per payment in the validator and 22 in the worker. **The product keeps four**, because p50 rose by 1 to 4 ms
in every run, and no saving may cost latency. Four always ran first, and both roles changed together, so we do not know whether one thread in the validator
alone would cost any. That is the next measurement: it is `MAX_RUNTIME_THREAD_COUNT` in each role's `process.rs`, and the cluster tests pass with one thread
in the validator. A worker also needs its threads for TLS handshakes, which these runs did not have.

## Tried or calculated, and not kept

| Change | Gain, us per payment at 8,000/s | |
|---|--:|---|
| Boxing the payment and the certificate's lookup in each request's future | None in the profile or the peak memory | Measured under overload |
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
