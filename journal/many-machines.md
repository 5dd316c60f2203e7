# Whole payments and settlement on many machines

## Questions

On one 32-core machine, [whole payments](whole-payments.md#on-an-idle-machine) saturate the processors at about 500/s. Each takes 50 ms of CPU time there, of which the generator's wallets
take 21, and much of the rest is fixed cost. Settlement alone stopped at 30,000/s with [four and with eight machines per bank](scale-out.md), in a version whose note hashing has since changed.
More processes on one machine cannot answer these questions, because they need more processors than it has:

- **A.** With wallets, relays, hosts and banks on machines of their own, and 30 ms round trips: do 3,000 and then 8,000 whole payments/s hold, with a settlement p99 of 250 ms, while orders run
  and two banks, a relay and a host fail? If so, does 20,000/s, with a p99 of 500 ms? What limits the rate, and what is each role's CPU time for a payment?
- **B.** Does settlement capacity at a p99 of 1 s grow 1.8 times for each doubling from one to eight machines per bank, and what is its highest rate?

A comes first. Each starts at its smallest size, and grows only while its answer is open. For 3,000/s, the costs on one machine suggest 23 machines of 8 cores: seven banks, three relays, three hosts and ten generators.

## Answers

- **A. No.** With four machines per bank, all payments at 3,000/s were paid through the faults. But settlement had a p99 of 406 to 1,482 ms. One run also showed a bug of the sync, whose fix the next run confirmed.
  With one machine per bank, the rate itself was missed.
- **A, at 8,000/s: no.** [99 machines](#run-4) certified 5,659 operations/s before the faults and 1,982/s during them. Of 960,109 payments, 10,440 failed and 726,372 were late, which violates P6. No other rule was violated.
  The likely limit is the wallets' reads at the banks, which multiply under overload, on machines with high steal time. 20,000/s was not run.
- **B. No.** Capacity was 30,000, 40,000, 55,000 and 50,000/s for one, two, four and eight machines per bank. The best goodput of a step was 90,901/s, with four.

## Method

Each figure is of a single run. Except in runs 3 and 4, the servers are release builds of `c48464dd`, and `septet-bench` also has the change of `5d392251`. The state is full size: 25 million wallets and 1.1 billion nullifiers, or 18.6 GB at each validator.
Proofs are simulated, except those of three wallets. Round trips between banks, and from a bank to any other machine, took 30 to 33 ms, as did those between wallets, relays and hosts. Inside a bank they took 3 ms.

The machines were shared virtual machines with 8 AMD EPYC cores, AVX-512 IFMA and 32 GB. Their network tunnels use the same cores. **Steal time was high**, up to 65% of a machine during a phase in A and 69% in B, so the
tails say as much about these machines as about Septet. CPU times are those of the processes, from `/proc`, and exclude the tunnels. All runs together took 395 core-hours.

For A, the workload is `whole-payments.toml` at full size with `--network` and `--wallet-round-trip-ms 0`. Its faults came from outside, at the same times: from 31 s to 91 s, bank 2 and relay 1 were killed, and bank 3 and host 2 paused.
Every run with a report also went through `septet-bench check` with its fault log.

A rehearsal on one machine showed two gaps in `septet-bench prepare`, which are both closed:

| Gap | Change |
|---|---|
| It took exactly two relays and two hosts. One relay of 8 cores would have had to carry everything during the faults | It takes any number |
| Each machine derived another genesis, so no block committed. Genesis has a hash of the relays' and hosts' certificates, whose signatures had random nonces | Certificates are signed by RFC 6979. The runs below used copies of one prepared directory |

## Whole payments at 3,000/s

| Run | Processors | Machines per bank; relays; hosts; generators | Opening 82,000 wallets | Result |
|---|---|---|--:|---|
| 1 | Zen 4 | 1; 3; 3; 9 | 295 s | **Failed.** After 245 s, the ledger had about 330,000 of the 386,000 operations, and we stopped the run. It has no report and no check |
| 2 | Zen 5 | A validator and 3 workers; 6; 4; 12 | 88 s | 360,408 of 360,408 paid. **Two violations** |
| 3 | Zen 4 | The same | 124 s | 360,406 of 360,406 paid. No violation |

### Run 1: the workers' reads

No machine was over 77% busy. Bank 1's worker answered 1.95 million requests, including those of the set-up, and 448,700 of them with `overloaded`. Submissions explain about 200,000, so the others were private reads,
which may use only half of a worker's threads. The largest Septet symbols in its profile were the pairing's multiplication, `RecentPaths::xor_rows` and the store's mask.

The overload probably sustains itself. Hosts fetch the keys for their filters by the same reads, and host 1 refused 16,844 requests with `UnknownState` while it got 79,771 requests for filters. A wallet without a filter
searches at the banks. In run 2, hosts 1 and 2 had no such refusal. We did not confirm that loop, nor rule out the relays' tunnels, which carried up to 1.5 Gbit/s. Priority for the hosts' reads is the first thing to try.

### Run 2

| Phase | Operations per s | Settlement p50, ms | p99, ms | p99.9, ms |
|---|--:|--:|--:|--:|
| 30 s without a fault | 2,927 | 211 | **656** | 1,104 |
| 60 s with the faults, a freeze and a reveal | 3,287 | 269 | **920** | 3,275 |
| 30 s of recovery | 3,172 | 214 | **406** | 547 |

| Whole run | p50, ms | p99, ms |
|---|--:|--:|
| From `pay` to the shop's "paid", with 74 ms for a proof | 636 | 2,546 |
| A sync | 606 | 3,191 |
| From a payroll's start to a row's certificate | 8,379 | 35,438 |

The longest commit gap was 170 ms. The freeze took 323 ms, and the reveal of 1,000 payments 488 ms. The seconds 45 to 47, from the freeze on, had a p99 of 3.5 to 3.8 s.

**A p99 of 250 ms leaves almost no room.** A batch took 146 ms on average at one of bank 1's workers, and the relay adds two round trips, which makes 206 ms. The samples of the first ten seconds had a p99 of 259 to 282 ms.
With two banks down, a quorum needs the slowest of the other five, and the median alone was 269 ms. No role was short of processors: workers were at most 33% busy, validators 30%, relays 52%, hosts 53% and generators 64%.

| CPU time for each payment, over all processes of the role, ms | Without a fault | With the faults | At 510/s on one machine without IFMA |
|---|--:|--:|--:|
| Wallets, with simulated proofs | 13.2 | 15.0 | 21 |
| Workers | 8.7 | 8.0 | 23 with the next two rows |
| Validators | 2.2 | 1.7 | |
| Consoles and custodians | 0.1 | 0.1 | |
| Hosts | 3.5 | 3.0 | 3.6 |
| Relays | 2.8 | 2.9 | 3.0 |

One bank therefore spends 1.6 ms on a whole payment. That includes the fixed cost of three mostly idle workers, whose largest symbol was a kernel lock. A payment caused 1.07 operations, and 23 requests with 175 kB.
Of those requests, 3.6 were private reads at the banks, with 56 kB. The hosts' largest cost is X25519.

**The violations** are 1,205 of `undelivered_payment`, and 833 of `wrong_balance`. The ten balances in the evidence are all too low. The first missing payments are from about the second in which host 2 was paused, so only
one host had their receipts.

The cause is inferred, because the run's history was not kept. A sync gave a suspected host one hedge delay after the other host's page, and then succeeded without saying that it had skipped a mailbox. A context that came 100 ms late sufficed for
that suspicion. 1.45 payments for each balance fits the omission of whole mailboxes, and not of single messages. The last syncs ran 256 at a time on each thread, whose wallets share their suspicions, and an empty page is faster than one with receipts.
With two real hosts and one withheld response, we reproduced the silent omission, and saw that a later read has the message.

That leaves a question for the same 50 machines, since one machine has never shown these violations: are they gone once a wallet waits for a slow host and reports an unread mailbox?

### Run 3

The servers are of `baa05f26`. The wallets also have the [two changes](mailbox-slow-hosts.md) of `5fc1c66d` and `cadf8932`, with which the benchmark repeats a last sync, at most twice, while the wallet reports an unread mailbox.
**The checker found no violation.** The run does not separate the gain of the longer wait from that of the repetition.

| Phase | Operations per s | Settlement p50, ms | p99, ms | CPU time for each payment: wallets; hosts; relays, ms |
|---|--:|--:|--:|--:|
| Without a fault | 2,864 | 305 | **672** | 15.7; 4.2; 3.5 |
| With the faults and orders | 3,247 | 402 | **1,482** | 18.9; 3.9; 3.7 |
| Recovery | 3,234 | 351 | **895** | 18.2; 4.8; 3.7 |

From `pay` to the shop's "paid" took 1.1 s at p50 and 4.1 s at p99, and a sync 1.3 s and 8.7 s. 52 of 124,105 syncs failed, the first because no host answered, and shops had 78 failed syncs, the first a late snapshot.
The processors were older than in run 2, and a worker and a validator lost over 60% to steal time. We therefore cannot say how much of the slower syncs is due to the longer wait.

## Whole payments at 8,000/s

Run 3 carried 3,000/s with the banks' machines about a third busy, and one machine saturates at 500/s. So only more machines can answer what remains of A: **does `346092d6` carry the peak of 8,000 whole payments/s
at full size through the same faults and orders, with what latency, and if not, what limits it?** We make one run, with the history check. The workload scales the syncs with the rate, to 2,757/s.

The size follows from run 3's CPU times during the faults, on Zen 4. It is 99 machines of 8 cores.

| Role | ms per payment | Cores at 8,000/s | Machines | Reason |
|---|--:|--:|--:|---|
| Validators | 1.9 | 15 | 7 | One for each bank |
| Workers | 10.6 | 84 | 42 | Five banks remain, and reads get 4 of a worker's 8 threads. Six workers per bank use 2.8 cores each. Five would use 3.4, and those of run 1 were overloaded at 3.1 |
| Relays | 3.7 | 29 | 12 | Eleven remain, each with at most the 1.4 Gbit/s that a relay carried in run 2 |
| Hosts | 3.9 | 31 | 9 | Eight remain, about 58% busy as in run 3. Their load is uneven |
| Generators | 18.9 | 151 | 29 | About 75% busy, with their tunnels |

### Run 4

All programs are release builds of `346092d6`, on those 99 machines, all Zen 4. Proofs were simulated with a delay of 185 ms, except 21 real ones. The set-up took 202 s, and the whole run 190 core-hours.
**The rate did not hold, even before the faults.** The backlog took until second 353, for 120 s of load.

| Phase | Operations per s | Settlement p50, ms | p99, ms | Operations without a certificate | CPU time for each certified operation: wallets; workers; validators; hosts; relays, ms |
|---|--:|--:|--:|--:|--:|
| Without a fault | **5,659** | 555 | **3,619** | 2 of 177,408 | 20; 13; 2.7; 4.9; 4.7 |
| With the faults and orders | **1,982** | 2,831 | **Infinite** | 70,025 of 185,231 | 51; 34; 7.3; 9.0; 13 |
| Recovery | **2,731** | 1,183 | **7,301** | 1,138 of 650,577 | 39; 31; 5.9; 8.2; 9.6 |

The last row's latencies and counts include the backlog. Nearly all operations without a certificate were refused with `stale_freeze_root`, after which a wallet proves again. From a payment's scheduled start, `pay` was called after 49 s
and the shop said "paid" after 74 s at p50, and 125 s at p99. A sync took 67 s at p50. 27,996 syncs of persons and 5,049 of shops failed. The longest commit gap was 178 ms, the freeze took 300 ms, and the reveal 610 ms. No server exited.

**The history check failed, with two violations of P6:** 10,440 of `failed_payment`, and 726,372 of `late_payment`, which means over 19 s. 949,669 of 960,109 payments were paid. It found no wrong balance, undelivered payment or other violation.
The run's own report, which has no fault log, shows no violation.

| During the first two phases | Median machine's idle time | Least idle machine | Highest steal time |
|---|--:|--:|--:|
| Validators | 35 to 44% | 29% | 31% |
| Workers | 41 to 57% | 15% | 63% |
| Relays | 18 to 42% | 14% | 58% |
| Hosts | 36 to 58% | 26% | 28% |
| Generators | 33 to 47% | 3% | 56% |

Those are of the machines that had no fault, in seven intervals of 5 to 30 s.

### What limits it

One run cannot separate the causes. We saw three effects, in this order:

1. **The wallets were behind from the start.** Samples of seconds 3 to 12 show 6,100 to 7,300 submitted operations per s. The generators and relays with the most steal time had little idle time. A relay also took 0.27 ms of CPU time
   for a request, against 0.15 ms in run 3, so the sizing was too optimistic. All relays together answered about 110,000 requests/s at best, where run 3's 24 per payment would need 190,000.
2. **Reads at the banks multiplied**, from 4.1 per payment in run 3 to 11.0, while goodput fell to about 5,000/s by second 27. The workers' misses in the cache of operation pages rose to 3,200/s by then, and to 3,900/s with the faults,
   against 190/s in run 3. Each miss is a query to the bank's one validator. A validator's traffic rose from 0.25 to 1.9 Gbit/s, and stayed between 1.6 and 1.9, although a third of its processor time was idle. Bank 1's sent 82 GB in answers, against 5.7 GB in run 3.
3. **The freeze at second 45 nearly stopped payments.** Goodput was under 400/s from second 47 to 62, and under 1,100/s until second 75, while the workers refused up to 15,000 submissions/s with `stale_freeze_root`.
   In run 3, 2,841 operations got that refusal, and here 70,164. The proofs that waited in any queue were probably all stale, and hosts answered half as many requests as before. We did not find why it lasted so long.

The second effect probably sustains the overload. The cache has 320 pages, and its comment says that only restores read them. But `find_states` reads that table whenever a wallet's scan finds a spent state that the wallet has not yet applied,
as it would if its own certificate is late. Slow payments would then cause the most expensive reads, and further workers would not help, because each has its own cache and all ask one validator. That loop is inferred from the code and the counters.

The first things to try, which one overloaded machine can test, are:

- A wallet settles its own pending operation by its certificate, without a read of that table.
- The cache of operation pages grows with the worker's configured cache size.
- A trace of one wallet through a freeze under overload, to find what keeps its freeze root stale.

## Settlement from one to eight machines per bank

The traffic is that of `scale-out-steps.toml`, in rising steps of 5 s, on Zen 4. With one and two machines, the validator's machine also runs a worker. No run had a violation.

| Machines; workers | Generators | Offered, 1,000/s: p99, ms | Highest step with a p99 under 1 s | Factor | Best goodput of a step | Generator lag, p99, ms |
|---|--:|---|--:|--:|--:|--:|
| 1; 1 | 3 | 10: 196, 20: 339, 25: 411, 30: 992, 35: 6,804, 40 and 48: infinite | 30,000 | | 30,654 | 16 |
| 2; 2 | 4 | 20: 279, 30: 360, 40: 626, 50: 9,997, 60, 70 and 85: infinite | 40,000 | 1.3 | 40,010 | 178 |
| 4; 3 | 7 | 40: 553, 55: 567, 70: 2,222, 85: 3,563, 100: 6,271, 120 and 140: infinite | 55,000 | 1.4 | 90,901 | 321 |
| 8; 7 | 10 | 50: 704, 80: 1,139, 100, 125, 150 and 180: infinite | 50,000 | 0.9 | 78,731 | 1,598 |

The steps are short and coarse. Queues grew during the step of 30,000/s with one machine, which certified 26,794/s, so its lasting capacity is nearer 25,000/s. With eight machines, capacity lies between 50,000 and 80,000/s.

| Machines | What we saw near the limit | Workers; validators, us per payment in all seven banks |
|--:|---|--:|
| 1 | The machines were 66 to 84% busy, with up to 24% of steal time | 1,021; 307 at 25,000/s |
| 2 | The validators' machines were 63 to 77% busy, and the others 50 to 61%. A bank's two workers get equal shares, although one shares its machine | 1,126; 256 at 40,000/s |
| 4 | The busiest worker's machine was 78% busy at 70,000/s, and one lost 55% to steal time | 1,292; 284 at 55,000/s |
| 8 | Workers were at most 53% busy, but one lost 69% to steal time. Validators were at most 59% busy, and waited for their disks for up to 30% of their cores' time. Under overload, goodput fell to 42,011/s | 1,822; 302 at 50,000/s |

In every run, the slowest validators spent 31 to 39 s in `preparation`, which handles one block at a time, during 30 to 35 s of load and up to 10 s of retries. With four machines that is 11 us per payment, which allows
about 90,000/s. So **the validator's preparation still limits the goodput**, at about three times its [earlier rate](scale-out.md#what-limits-each-size) without IFMA and at 1% of this size. At these rates, the index's filters were the
largest Septet symbol in a validator's flat profile. More workers cannot raise that limit, and they add fixed cost and more chances of a slow machine.
