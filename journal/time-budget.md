# Where the main job's time goes

`septet-bench run workloads/main-job.toml` at full size: 25 million wallets, 1.1 billion nullifiers, 8,000 payments/s for 130 s, 30 ms round trips and simulated
proofs. Seven banks and the generator shared one otherwise idle 32-core AMD EPYC (Zen 3: AVX2, no AVX-512). The code is 0.4.0 with the
[AVX2 backend](avx2-backend.md), before account operations and the generation of monthly keys. Each cell has three runs, or their range. The figures are the report's `phases` and `phase_profiles`.

The job is open loop, so it always takes 130 s, and no machine finishes before another. Its unit is one payment: the table gives the typical one (p50) and the slowest 1% (p99).

| | No fault | Two banks down, a freeze and a reveal | Both return, one with an empty disk | Limit |
|---|--:|--:|--:|--:|
| **Payment, p50, ms** | 161, 157, 174 | 159, 159, 162 | 285, 281, 270 | 75 |
| **Payment, p99, ms** | 330, 263, 434 | 352, 866, 430 | 616, 697, 595 | 75 |
| Refused submissions | 0, 0, 0 | 0, 14,648, 0 | 12,580, 14,218, 15,327 | 0 |
| *Stages at the entry worker, p50 / worst p99, ms* | | | | |
| Waiting for the batch's seal | 5–6 / 15 | 5–6 / 15 | 8 / 20 | 0 |
| Checking nullifiers | 1 / 14 | 1 / 9 | 2 / 25 | 0 |
| Verifying its own proofs | 7–8 / 47 | 8 / 40 | 11–12 / 87 | About 2 |
| Until five banks have verified and stored it | 61–63 / 138 | 61 / 134 | 82–87 / 189 | 30 |
| From then until the certificate | 76–83 / 188 | 76–77 / 149 | 138–141 / 424 | 45 |
| *Within the last two, at validators* | | | | |
| Waiting for a proposal | 8–9 / 98 | 9 / 99 | 12–19 / 177 | |
| Voting | 42–46 / 97 | 46 / 93 | 74–80 / 225 | 30 |
| Certification | 18–19 / 38 | 19 / 35 | 24–26 / 65 | 15 |
| Syncing the store | 2 / 12 | 2 / 10 | 4–7 / 58 | |
| *The 32 cores, % of their time* | | | | |
| Computing | 69 | 52–54 | 72–75 | 44 |
| In the kernel, which includes all sending | 12 | 9–10 | 11 | |
| Idle, waiting for the disk | 1 | 1 | 4–7 | |
| Idle, waiting for the network's delay or for work | 17–18 | 36–38 | 9 | |
| Stolen by the host | 0–1 | 0 | 0 | |
| *Time in which some thread waited for a core, %* | 48–51 | 39–41 | 53–57 | |
| *The same for the disk, %* | 3 | 2–3 | 13–22 | |

**The limits.** A payment needs five one-way delays of 15 ms: its batch, the proposal, two votes and the checkpoint's signatures. For CPU, we count about 220 us at a
worker and 25 us at a validator for each payment and bank with AVX2, and 50 us in the generator. That is 1,765 us, or 14 of the 32 cores. These are estimates from the
verifier's multiplications and the hashing, not measurements. The runs used 2,960 us: workers 1,900, validators 720, the generator 250, consoles and custodians 85.
So CPU time is 1.7 times its limit, the typical payment 2.1 to 3.8 times, and the slowest 1% 3.5 to 12 times.

**The machine was busy, not waiting.** Before the recovery, the stages between banks take 1.2 to 2 times their network delay, and a thread waits for a core half of the time although a sixth
of the cores' time is idle. We infer that work arrives in bursts, because all banks verify the same batch at the same moment. Seven banks on their own machines would not share those bursts.

**Why the last were last.**

- In the recovery, the cause is more work. Two more banks verify proofs again, one of them installs 15 GB on the shared disk, and idle time falls to 9%. All stages
  slow down together, voting and syncs the most.
- With two banks down, each quorum needs all five others, so every payment waits for the slowest bank. The run with a p99 of 866 ms also had 14,648 refusals, while its
  stages were as fast as the others'. Its tail was probably spent in refusals and retries. We did not find out when or why that bank refused.
- The stages' percentiles are interpolated in histogram buckets, and cover only processes that ran at both ends of a phase.

## Before the AVX2 backend

Release 0.3.0 missed deadlines in the three runs that alternated with those above, and in three earlier ones on that kind of machine (1,023, 6,293 and 56,352 of a million
payments). Those alternated with three runs of `53e5e2ba`, which has the new report and the same arithmetic. In them, the cores were 86 to 91% in
user code without any fault, and 4 to 5% idle. Workers took 2,800 of the 3,800 us per payment. That is why verification came first.

The first version of `phase_profiles` reported every percentile as zero: it found the label `le` inside `role`, and its test had no such label.

## What stands in the way now

1. Validators take 103 us per payment and bank against 25, and did not gain from AVX2. Their time is in the kernel, copies and signatures, by an earlier profile.
2. Each verifier call has a [fixed cost](verifier-fixed-cost.md) of 1.3 ms.
3. A returning bank catches up at normal priority.

## Threads of test networks

A run of all tests beside other work lost ten test networks within a minute, with "failed to spawn thread". The machine allowed 32,768 threads. On 32 cores, each of a network's 28 processes
started 32 threads for computation, so a network had about 1,500 threads in all, and `scripts/test` runs up to 24 networks. The networks of the Rust tests and of the demo now give each process
a quarter of the cores, as the benchmark already did.
