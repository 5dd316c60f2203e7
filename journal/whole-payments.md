# Whole payments in the benchmark

**Problem.** The benchmark's wallets sent prepared operations, and a second mode imitated the reads of the first circuit's wallet. Neither showed what a payment costs
with mailboxes, random delays, sweeps and syncs, and an imitation drifts from the wallet that ships.

All figures are from an AMD EPYC (Zen 5, AVX-512 IFMA) with 32 cores, shared with other builds, and from the optimized development profile. The load average was between 20
and 800, so only CPU times and counts are meaningful. The last section is of an idle machine.

## Design

| Question | Options | Choice |
|---|---|---|
| What runs the payments | A model of the wallet; or the `Wallet` itself with an in-memory store and a simulated prover | The wallet. It needed two hooks: an observer of submissions, and a start from a known note |
| How 80,000 wallets get accounts | Register and fund each through a console, and let it search its cohort; or put them into the base state | The base state. Each wallet still proves its own opening. The price is a base state for each power of two of wallets |
| Who pays | The Zipf ranking of the other workloads; or the person who has been idle longest | The latter. A wallet's operations are serial and up to 4.5 s apart, so the first ranks would only measure their own queues |
| Absences of 7 and 90 days | Compress time, so that no such wallet syncs within a run; or size each group by its share of the syncs | The latter. All wallets then sync equally often, and an absent one finds the real number of payments. The age of its paths is not modelled |
| Threads | One shared runtime; or one runtime, connection and `SharedNetwork` for each thread | One for each thread, so that no request wakes another thread |
| What the checker trusts | The wallets' histories; or three separate records | The instructions that the generator gave, the witness of each proof, and the payees' feeds. Reveals check a sample of the witnesses against the escrow |

A draft of a simulated operation does not depend on the circuit. A workload that starts under rule version 3 therefore begins with the first circuit, and continues with
account operations once its upgrade has added them.

## The generator's CPU time

The first profile of the wallets' threads, at 60 payments/s:

| Work | Share | Remedy |
|---|--:|---|
| Poseidon, mostly the edge of the same anchor for every context and path | 37% | Each thread caches the last 1,024 tree nodes |
| Ed25519, for the same checkpoint in every context, certificate and receipt | 12% | Each thread caches the last 2,048 results for a quorum's signatures |
| The 64 state nullifiers of every sync, with their private lookups at the banks | 5%, and 9.5 `bank/reads` for each payment | The wallet now searches only after a sign of another copy, which left 2.7 |
| X25519, for Oblivious HTTP and the mailboxes | About 20% | None. It is now the largest part, and falls only with the number of requests |

With the three remedies together, those threads went from about 25 ms for each payment to about 11 ms at 150/s. Both figures are estimates from the generator's total and
the profile's shares, and in both runs the threads did not get enough processor time. The gain of each remedy alone was not measured.

`whole-payments.toml` at 24 payments/s, with its faults and orders, had no violation. Each payment caused 1.06 operations and these requests:

| Requests | For each payment | Sent and received, kB |
|---|--:|--:|
| `host/context` | 5.6 | 27 |
| `host/messages` | 4.7 | 39 |
| `bank/payments` | 3.2 | 11 |
| `host/tile` | 3.1 | 19 |
| `bank/reads` | 2.7 | 25 |
| `host/mailbox` | 2.4 | 10 |
| All, with the rarer ones | 22.2 | 140 |

**3,000 payments/s on one machine has not been shown.** It leaves 10.7 ms of CPU time for each payment. At 150/s on the saturated machine, the wallets alone used that much, the hosts
5.0 ms and the relays 3.4 ms, including their fixed costs. Larger batches and idle sibling threads will lower all three, but the number of requests is what must fall.

## Fewer requests

One run before and one after, each of 953 payments at 45/s without faults. The second also has the shared tile requests of the latency work.

| For each payment | Before | After |
|---|--:|--:|
| `host/context` | 5.2 | 4.1 |
| `host/tile` | 2.8 | 2.5 |
| `bank/reads` | 3.7 | 3.5 |
| All requests | 21.5 | 20.1 |
| CPU time of the hosts, and of the relays | 6.7 and 3.5 ms | 7.1 and 4.9 ms |

At this rate, fixed costs and the machine's load decide the CPU times, so they show no gain.

| Idea | Decision |
|---|---|
| One host for a context | Done where the wallet has a lower bound for the anchor: after its own commit, and while it waits for a later anchor than that of a valid context. Such an answer does not extend the validity of a context, unless a new certificate bounds it. A proof's first context and the check for restarts still use two hosts |
| No context after a commit | Rejected. A certificate has no frontier, and its checkpoint's anchor need not have the new notes |
| Fewer submissions | Rejected. Three at once are what hides two failed banks |
| A rare search for deposits | Not done. A console delivers a receipt after it has answered the officer, and only if it has the wallet's address. A sync right after a deposit could therefore miss it. The console would first have to wait for a host, and the receipt would have to prove that it came from the home bank |
| Fixed-base tables for a gateway's key | Not done. `ohttp` and `hpke` accept no other implementation of X25519, and the ephemeral key already uses a table |
| A host encodes its context once | Not done. No encoding function is among the first 28 of a host's profile, the last of which has 0.4%. Curve25519 has 20%, and the kernel 26%, over half of it in task switches and wake-ups |
| A `thread_count` for hosts | Done, because of those wake-ups. Its gain was not isolated |

## Relays

An earlier run through relays had a p50 of 3 s at 500 payments/s, and collapsed at 2,000/s. With the same program and a fifth of the machine idle, 2,000/s had a p50 of 144 ms
and a p99 of 181 ms at 30 ms on every link, without a violation. No window or stream limit was reached: a relay has four connections to each worker, each with a window of
1 MB for requests of 2 kB. The collapse therefore needs a lack of processors.

It still occurred then, although the client's hedges adapt and have a budget. With a load average of 250 to 300 and 2,000 payments/s, one run of each kind gave:

| Path | Acknowledged | Submissions | `overloaded` answers | Generator | Relays | Workers |
|---|--:|--:|--:|--:|--:|--:|
| Direct | 21,022 of 21,022 | 87,000 | 1,817 | 7 s | 0 s | 26 s |
| Through relays | 3,535 of 21,025 | 130,000 | 332 | 28 s | 4 s | 34 s |
| Through relays with the limit below, at a load average of 215 | 20,986 of 21,025 | 106,000 | 20,392 | 28 s | 7 s | 42 s |

The queue was in the client. In a run at a load average of 490, which settled 623 payments, the generator's sockets held 8 to 10 MB of unread responses, while those of the relays
were mostly empty. The client's threads encrypted every new submission and retry, so the tasks of the connections rarely ran, and a certificate was read after its payment's deadline.

A client now has at most 512 requests in flight at one relay. A further one waits before its encryption, and fails after 2.5 s. The generator has one client for each 500 payments/s,
so that this limit scales with the load. The unread responses then stayed below 0.8 MB, and the banks' `overloaded` answers reached the wallets. The load average differed between
the runs, so they do not give the exact gain.

The relay did waste CPU time. A quarter of its samples were in the kernel's task switches and wake-ups, because each request passes between several tasks that idle threads steal.

| Threads of a relay | CPU time for a payment of three requests, at 2,000/s |
|--:|--:|
| 32 | 653 us |
| 3 | 407 us |
| 1 | 329 us |

A relay now has a `thread_count`, and the benchmark gives each relay and host an eighth of the cores, or one thread for each 250 whole payments/s if that is more. One runtime for each core with its own connections to the gateways would avoid all those
wake-ups, but a gateway could then tell which of those threads a client is connected to.

## Large freezes

The generator rebuilt the whole freeze tree for every root, and started again whenever the list changed during the download. After a freeze of 810,000 accounts its wallets had stale
roots for two minutes. It now applies the changes, or downloads only the shards that differ, hashes only their differences, and keeps its progress when the root moves on.
With a load average of 250, nine orders for 810,000 accounts then stopped payments for 17 s, which still broke the checker's deadline. A mailbox host then rebuilt the whole tree after an order of more than 8,192 accounts, and now [follows the changes](holds.md#hosts).

## On an idle machine

[Performance](../docs/performance.md#whole-payments-at-scale) has the latest runs. Three earlier ones, on 32 Zen 3 cores, are from before the limit of requests in flight and the single host for later contexts. Only 500/s ended within the four minutes
that each run was given. The run at 1,000/s had finished its load and was reading all mailboxes, and the one at 1,500/s was still in its workload.

At 500/s the machine was already 80% busy. CPU time for each payment, in ms: generator 21.9, workers 14.4, validators 7.2, hosts 3.8, relays 3.2, consoles and custodians 0.6. The target allows 10.7 in all.
Banks need 2.4 ms to settle a payment at 8,000/s, so most of their 21.6 is fixed cost and reads. We have not separated the two. The next steps are a profile at this rate, and the search for deposits in every sync.

Two payrolls failed with "three banks refused", and left 126 rows unpaid. The rest of that message was cut off. The driver allowed eight refusals for all subaccounts together, so one freeze exhausted them.
It now allows eight for each running attempt, and `pays_a_batch_whose_concurrent_proofs_are_all_refused` is the test. The checker had reported no violation. Its rule excused a payment whose first ten seconds included the injection of any fault,
during which the quorum counts as unknown, and the freeze followed the faults by 7 s. We did not keep that run's history, so this cause is inferred. The rule also skipped all generators but the first. It now tolerates a second without a known quorum, up to the failure.

A later run at 1,000/s, with both of those changes, ended after 294 s and paid 601/s. All payments were paid in the end, but 535 syncs failed and 2,934 submitted operations had no acknowledgement. The generator
used 47% of the CPU time, and began its slowest 1% of payments 13 s late. This run had no violation either, because the checker had no deadline for whole payments. That is now the rule `late_payment`.
