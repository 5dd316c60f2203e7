# The fault check

Nine models made this check, one after the other. None of the checks is an audit. The last seven wrote no product code.
The third made runs 6 and 7, the fourth [run 8](#run-8-the-readiness-fix), and the fifth
[run 9](#run-9-the-return-to-idle), all with an unchanged checker. The sixth made one rule
[stricter](history-checker.md#a-collapse-that-passed-as-overload), and then made [run 10](#run-10-admission-and-timeouts).
The seventh made [run 11](#run-11-admission-during-a-stall), whose retry storm part also failed.
The eighth made [run 12](#run-12-retries-of-committed-payments), which passed.
The ninth made [run 13](#run-13-faster-resumption), which passed the checker and missed the resumption target twice.
[The second check](#the-second-check) has runs 3 to 5, and [the first check](#the-first-check) runs 1 and 2.

## The promises, and what judged each

| Promise | Judged by | Run 7, with the numbers of its endurance part | Run 10 | Run 13 |
|---|---|---|---|---|
| P1: an acknowledged payment has five signatures, survives any crash, and is spent once | The checker, against every honest bank's ledger | Held, through 15 power losses of all banks; 26,883 double spends refused | Held, through 3 power losses of all banks; 14,072 double spends refused | Held, through 1 power loss of all banks; 14,749 double spends refused at 1,500/s |
| P2: one order, and one cutoff for each freeze | The checker, with frozen wallets that keep submitting. The probe compares the banks' checkpoints | Held; 6,664 payments of frozen wallets refused; one checkpoint for each of 29,076 observed heights | Held; 7,783 refused; one checkpoint for each of 12,551 heights | Held; 10,546 refused; one checkpoint for each of 14,080 heights |
| P3: no effect and no plaintext without five approvals | Two freezes and two reveals with four approvals | None committed; no console gave a row | None of four committed | None of six committed |
| P3: reveals are correct, and bad shares name their sender | The checker, for 100,000 rows, with banks 2 and 6 corrupting 1% of their shares | Held. Both, and no other bank, were named in all 20 reveals | Held for 50,000 rows. Both, and no other, were named in all 10 reveals | Held for 55,000 rows. Both, and no other, were named in all 11 reveals |
| P4: five connected honest banks complete payments and orders | `unsettled_payment`, `unfinished_order`, and `stall` at 10 s | Held | Held at 1,500/s. **151 payments missed a 10 s deadline** at 8,000/s | Held at 1,500/s, and at 8,000/s on one machine |
| P4: fewer banks commit nothing | `commit_without_quorum` | Held | Held | Held |
| P5: no plaintext on the ledger, five dealers | The checker. This finds literal leaks only | Held | Held | Held |
| P5: two banks cannot stall key generation | Six new ledgers with custodians and validators killed in their first 5 s, three of them with two banks absent | Held. Every running custodian had its share of one key at 9 s, and the absent ones 3 s after their start | Only a key generation with two `twins` banks | Held, on one machine. Separate machines had only a key generation with two `twins` banks |
| P5: two Byzantine banks cannot stall or fork the ledger | The checker, with all 16 validator and worker behaviors | Held | Held, with all 16 | Held, with all 16 |
| No honest bank is accused | `honest_bank_blamed`, and the protocol violations in the banks' logs | Held | Held | Held |
| Money is conserved | The balances of three real wallets | Held | Held | Held |
| No process exits without cause | The banks' logs | 48 exits for 48 injected SIGKILLs; all others had a full disk | 15 exits for 15 SIGKILLs; the 20 others had a full disk | 105 exits for 105 SIGKILLs; the 35 others had a full disk or a corrupt file |
| A restarted, outdated or replaced bank catches up before it answers | `stale_answer`; no honest bank's served height may decrease | Held | Held | Held |
| A bank that is cut off, lags or was paused is not ready and rejects no valid payment | The responses, and its worker's `/ready` | No `unknown_anchor`. **Readiness was wrong** once after a pause, and with a slow clock. Run 8 checked the fix | No `unknown_anchor`. Readiness was wrong in 3 of 89,959 samples, at the end of a pause | No `unknown_anchor`. None of 102,406 samples was ready outside the bounds |
| A full disk or a corrupt file stops a process, and the documented action repairs it | The logs and the checker. Both logs, the store's indexes, its manifest and a console database were corrupted | Held | Held for a full disk, which each error now names. No file was corrupted | Held. Files were corrupted only on one machine |
| With up to four lost disks, the all-bank restart loses nothing | The checker, after three and then four disks were erased under load. All validators were killed during the second restart | Held | Held for three | Held for three and four, on one machine |
| Resharing under load keeps old payments revealable | Later reveals sample all earlier payments | Held for two, one with two Byzantine banks | Held for two, one followed by SIGKILLs and one by a power loss of all banks | Held for two, one followed by a power loss of all banks |
| Logs have no secret and no wallet's address | A search for each bank's key seeds in five encodings, its officers' credentials, and the generator's IP address | None found, at the default log level | None found | None found |
| Slow disks and networks slow the ledger without halting it; clocks affect only progress | The checker and the timeline | Held | Held | Held for uneven delays and one slow clock. No disk was slow |
| Work resumes within 3 s of the quorum's return | The served heights | **Missed twice**: once in the endurance part's 29, and once with `twins` | **Missed three times**: 8.6 and 8.8 s with `twins`, and 3.4 s on a slow network | **Missed twice**: 3.4 s after a 40 s pause, and 3.1 s on a slow network |
| Goodput and latency recover after an outage with fast retries | The timeline | Not checked | Held, after 12 and 17 s | Held on one machine, after 5 and 6 s |
| Slow consensus causes no refusals | The timeline | Not checked | Held for uneven and random delays. At 500 ms round trips there were about 2,500 `pending` answers or refusals | Not checked |

## Method

Seven 4-core machines with 30 ms round trips ran the banks, and an eighth ran `workloads/endurance.toml`. The short parts
used its first minutes; in run 7 they had eight more machines. A power loss discarded unsynced writes. Each ledger and
the random schedule had a new seed.

| Part | Faults |
|---|---|
| Endurance: fixed, 470 s | One-way partitions; all disks at 80 IOPS; 500 ms round trips; a 40 s outage; three pairs of Byzantine behaviors at two banks, with power losses, partitions and a resharing; full disks; a second resharing; bank 4's whole directory replaced with an old copy |
| Endurance: random, 570 s | Power loss of one bank or all; a pause of one; partitions 2:5 and 3:4; clock steps of 5 s to 1 h; one disk at 20 IOPS; SIGKILL |
| Endurance: overlapping, 570 s | Bank 2 isolated for 200 s while others lose power, pause, slow down, lose 2% of their packets or step their clocks; bank 7's machine replaced; pauses of all banks; SIGKILL of a random process at every bank; power losses of all banks during a restart, a partition and a state transfer |
| Disks, 370 s | Full disks; corrupt files; a validator that runs 10% of the time; three, one and four lost disks |
| Byzantine, 370 s | Banks 2 and 6 restart with other behaviors every 20 to 60 s. Bank 3 loses its disk while they send false state or none |
| Lag, 200 or 280 s | Two banks at a time have 6 Mbit/s and 900 ms of delay, or a 1 MiB/s disk and 15% packet loss |
| Twins, 170 s | Two banks with `twins` and `withheld_batches`; two 3:2 splits of the honest banks; power losses |

The fault log came from observation and not from the schedule. Each machine sent 40 UDP heartbeats per second with its
clock, the peers that it heard and its processes' readiness. Disk faults and Byzantine behaviors set a flag in them. A probe
asked each bank for `/v1/checkpoint` about 15 times per second. The log omits 0.35 s on each side of a change of the quorum,
and the splits in which Byzantine banks reached both sides.

## Results

Run 6 explored what earlier runs had left out. Run 7 ran every part. Run 8's code differs only in the readiness fix,
and run 9's from run 8's only in the fix for duplicate evidence.

| Run | Code | Part | Valid payments, all acknowledged | Approved orders, all completed | Fault log covers | Violations |
|--:|---|---|--:|--:|--:|--:|
| 6 | `b772d44` | Disks | 553,690 | 12 | 97% | 0 |
| | | Byzantine | 553,865 | 12 | 100% | 0 |
| | | Lag | 298,044 | 7 | 100% | 0 |
| 7 | `b663ebc` | Endurance | 2,695,358 | 60 | 97% | 0 |
| | | Disks | 552,406 | 12 | 98% | 0 |
| | | Byzantine | 552,438 | 12 | 99.6% | 0 |
| | | Lag | 418,097 | 9 | 100% | 0 |
| | | Twins | 252,755 | 6 | 83% | 0 |
| 8 | `6e5d3a9` | Endurance, 18 minutes | 1,614,250 | 36 | 98% | 0 |
| 9 | `2c7a784` | Endurance, 6 minutes | 537,297 | 12 | 98% | 0 |
| 10 | `2028915` | Endurance, 10 minutes | 893,758 | 21 | 98% | 0 |
| | | Byzantine | 401,486 | 9 | 72% | 0 |
| | | Retry storm | **688,459 of 718,374** | None | 96% | **151** |
| 11 | `f9d4783` | Retry storm | **689,911 of 718,369** | None | 96% | **9** |
| | | Endurance, 330 s | 490,546 | 12 | 98% | 0 |
| 12 | `b7af184` | Retry storm | **683,365 of 718,374** | None | 97% | 0 |
| | | Endurance, 330 s | 490,562 | 12 | 98% | 0 |
| 13 | `010bdf3` | Byzantine, 285 s | 423,502 | 10 | 73% | 0 |
| | | Endurance, 310 s | 460,352 | 11 | 98% | 0 |
| | | Disks, on one machine | 551,468 | 12 | 98% | 0 |
| | | Retry storm, on one machine | **696,373 of 718,382** | None | 97% | 0 |

Of run 7's payments, 1,680 had real proofs. Its endurance part had about 3.5 minutes without a fault, besides the few
seconds between faults. Its times are [below](#run-7s-times). With two flooding banks, the
median of the per-second p99 was 264 ms in run 6 and 323 ms in run 7, and the worst second's was 2.0 s and 539 ms.

Two parts of run 7 were started twice, both through the tester's errors. The first endurance attempt got no fault schedule
for 11 minutes, and was stopped without being judged. The first series of key generations began 27 s late, so that three of
its six rounds overlapped and two of those were erased before they had a result. Its other three rounds passed.

### Run 7's times

| Fault | The ledger | All banks are current after |
|---|---|--:|
| SIGKILL of a validator or worker, with up to 1 s until its restart | Pauses for up to 0.3 s | 0.6 to 2.4 s |
| One bank without power for 10 s | Pauses for up to 0.3 s | 1.8 to 8.1 s |
| One bank paused for 10 s | Pauses for up to 0.2 s | 3.3 to 4.9 s |
| Two banks cut off for 10 to 16 s, in one direction or both | Pauses for up to 0.3 s | 1.9 to 5.5 s |
| One bank cut off for 200 s | Pauses for 0.2 s | 5.1 s |
| One clock off by 5 s, a minute or an hour | Pauses for up to 0.6 s at a time | 0.1 to 0.3 s |
| One disk full for 20 s | Continues | 1.7 to 2.1 s |
| A corrupt store or log, then deleted; 160,000 to 250,000 payments | Continues | 5.9 to 8.8 s |
| A disk that is outdated by 610,000 payments | Continues | 11 s |
| A lost disk; 440,000 or 2.2 million payments | Continues | 10 or 56 s |
| The same for 950,000 payments, while one peer sends false state and one none | Continues | 55 s |
| No quorum (3:4 or 2:2:3) for 10 to 40 s | Resumes within 1.0 s | 0.2 to 0.7 s |
| All banks paused for 5 s | Resumes within 0.4 s | 0.3 s |
| All banks without power, 13 times | Resumes in 0.9 to 2.0 s | 1.0 to 5.0 s |
| All disks full for 12 s | Resumes within 2.1 s | 2.2 s |
| Three or four lost disks, and the all-bank restart 20 s later | Resumes in 1.3 or 2.7 s | 1.4 or 2.8 s |
| The quorum depends on a bank that restarts 12 s behind the others | Resumes in 3.3 s | 3.4 s |
| Five honest banks split 3:2 for 24 s, while two banks with [`twins`](../docs/byzantine-banks.md) reach both sides | Resumes in 7.2 s | 7.3 s |

| Condition, for 25 to 65 s | p50 | p99 | Payments/s |
|---|--:|--:|--:|
| None | 160 to 180 ms | 200 to 240 ms | 1,470 to 1,490 |
| All disks limited to 80 operations per second | 1.6 s | 2.0 s | 1,480 |
| 500 ms round trips between banks, and 235 ms to wallets | 2.3 s | 3.0 s | 1,520 |
| One bank limited to 6 Mbit/s, and one delayed by 900 ms | 265 ms | 3.2 s | 1,500 |
| Two banks with `validator_flood` and `worker_flood` | 214 ms | 323 ms | 1,490 |
| Two with `future_time` | 285 ms | 455 ms | 1,500 |
| Two with `twins` and `withheld_batches` | 395 ms | 1.0 s | 1,480 |
| Two with `censoring_leader` and `false_answers` | 197 ms | 2.0 s | 1,490 |
| Two with `silent_leader` and `single_recipient` | 277 ms | 4.3 s | 1,500 |

## Run 8: the readiness fix

After one of run 7's six pauses of 10 s, a worker reported ready for 2.9 s with a checkpoint that was 10 to 13 s old. A
bank with a slow clock also stayed ready. Since `6e5d3a9`, a worker is not ready while its checkpoint is more than 5 s
behind its clock or 2 s ahead.

Run 8 was made once, with new seeds and an 8-core generator. It had 15 pauses of one bank and 4 of all, each for 10 s; 7
clock steps back and 4 forward, of 3 s to 1 h; all clocks off by up to 0.9 s; 4 power losses of one bank and 4 of all; 6
partitions; 49 SIGKILLs; one and all disks slow; an old disk; and a resharing. Its only Byzantine behavior was bad shares.
A new probe at each bank read the worker's `/ready` and then its checkpoint, about 20 times per second.

| Check | Result |
|---|---|
| Ready outside the bounds | 12 of 158,465 samples. Each was a single sample at the end of a pause (7) or at a clock step (5) |
| After a pause of one bank | Not ready for 1.4 to 3.5 s, while it caught up |
| With a clock that is 3 s or more slow, or 7 s or more fast | Not ready from the second sample at the latest, and ready about 0.1 s after the correction |
| A healthy bank is not ready | Only while it recovered from a fault, for at most 3.8 s, and for at most two samples with a checkpoint under 1 s old. Never with clocks off by up to 0.9 s, or with all disks at 80 IOPS |
| One disk at 20 IOPS for 15 s | Not ready for 13.9 s, while its checkpoint was 3.3 to 13.8 s old |
| Work resumes after the quorum's return | Within 1.7 s |
| Process exits | 49, for the 49 SIGKILLs |

The script that derives the fault log had a defect: it misordered two heartbeats with the same timestamp, and so listed
the healthy bank 5 as degraded for 102 s. The history passed with that log and with the corrected, stricter one. The
correction does not change the logs of run 7's endurance and twins parts. The other logs were not derived again.

## Run 9: the return to idle

An idle ledger makes one block per second, but it made 20 per second after run 7's load and 24 after run 8's. Consoles
kept resubmitting evidence of bad shares that another bank had already recorded, because the worker answered `unavailable`.
Since `71d8160`, it answers with the certificate of the recorded evidence.

Run 9 was made once, with a new seed. It had 2 power losses of one bank and 2 of all, a pause, 2 partitions and 28 SIGKILLs,
which caused the only 28 process exits. All four approved reveals named banks 2 and 6. Work resumed within 2.2 s of the
quorum's return. As a control, eight more machines ran run 7's code for 60 s, with one approved reveal and no fault but
the bad shares.

| After the load | Blocks per second | Measured for |
|---|--:|--:|
| Run 9, from 10 s after the load | 1.0 to 1.1 | 90 s |
| Control | 21 to 22 | 80 s |
| Control, restarted with the same code | 21 | 20 s |
| Control, from 10 s after a restart with run 9's code | 1.1 to 1.3 | 30 s |

The cause follows from the code and this comparison. The blocks were not inspected.

## Run 10: admission and timeouts

Run 10 checked the code with [queue-based admission](admission-control.md) and the halved timeout margin. Each part ran
once, on a new ledger, with one new seed and an 8-core generator. Its times are
[below](#the-times-of-runs-10-to-12). Of its payments, 460 had real proofs.

| Part | Faults |
|---|---|
| Endurance, 600 s | Power losses of one, two and all banks; partitions 2:5, 3:4 and one-way; pauses; clock steps; slow, full, old and lost disks; the all-bank restart; 15 SIGKILLs; two resharings; uneven, random and 500 ms round trips. The schedule was fixed |
| Byzantine, 270 s | Three 3:2 splits with `twins`, which the fault log omits; then six other sets of behaviors, and a lost disk |
| Retry storm, 90 s | `retry-storm.toml` at 8,000/s on the endurance base state. Three honest banks paused for 3 s, and later only their validators for 10 s |

**The retry storm ended, but its part failed the checker.** The ledger resumed 1.4 s after each pause. After the first, p99
was at most 8.4 s. After the second, goodput was about 12,000/s until the backlog had drained. In all, 29,915
payments missed their 10 s deadline, as many must after a 10 s outage. But 151 of them had a quorum throughout, which is
`unsettled_payment`. The banks gave 1.3 million `overloaded` answers, and admission ignores a payment's age, so probably a
few payments lost every attempt until it was too late. The generator also ran 1.3 s late at p99, and the run does not
separate the two causes. The test was neither changed nor repeated.

**The slow resumption with `twins` now has a recorded cause.** In the two slow cases, the view timeout rose from 0.2 s to
4.2 and 3.5 s during the split. After it, two more views were nullified with timeouts of 3.5 to 6 s, before short views reset
the factor. Their leaders were not recorded. Two consecutive Byzantine leaders at the 6 s maximum could exceed the
checker's 10 s stall timeout; these were banks 2 and 6.

### Review of the changes

Moving the emulated network to its own threads leaves the test as strict for what a workload declares: the delay, the
partitions, the seeds, the deadlines and the rules are unchanged. It removes undeclared delay. Run 10 used no emulator.

The review of admission, the wait for a peer's batch and the margin found no fault in safety, censorship or memory bounds.
These limits follow from the code and were not reproduced:

- Above 3 s of latency, each copy of a payment is verified again, at up to seven banks.
- A leader's false block time can hide an execution backlog for 2 s. A queue for full blocks is never seen as late.
- Waiting copies hold submission permits for 3 s, and so can displace new payments above about 22,000/s per worker.
- The proposal timeout is 1.35 times the third longest view, so two distant banks can lose every turn.

A notarization does not end a view for the timeout factor. With five running banks, a restarted one might therefore nullify
every view after its notarize vote, and prevent finalization for ever. Ten local runs tried that, with round trips of 200
to 245 ms, and all recovered. The backlog cleared 3 to 5 s after the restart with the old margin, and 4 to 7 s with the new
one. The second five had a development build, so this is no clean comparison.

## Run 11: admission during a stall

Since `f9d4783`, workers keep admitting and verifying payments while consensus is stalled. Run 11 checked that with run
10's seed and machine sizes, on new machines. Each part ran once.

**The retry storm part failed again, with 9 `unsettled_payment`.** Its workload, schedule and limits were run 10's.

| Retry storm | Run 10 | Run 11 |
|---|--:|--:|
| Payments that missed the 10 s deadline | 29,915 | 28,458 |
| Those with a quorum throughout | 151 | 9 |
| `overloaded` answers | 1.3 million | 1.4 million |
| Requests whose connection failed | 0 | 18,386 |
| Resumption after the 3 s and the 10 s pause | 1.4 and 1.4 s | 0.3 and 2.0 s |
| p99 is back at its earlier level after | 12 and 17 s | 13 and 17 s |
| The generator's send lag, p99 | 1.3 s | 1.7 s |

The payments that were verified during the 10 s pause now commit together: 38,000 in one second. But goodput in the next
8 s was only 9,700/s, with about 80,000 refusals per second, so the backlog lasted as long as before. The connections
failed within 3 s of that pause's end, and no process exited. The cause is unknown.

The history shows what happened to the nine. They arrived 1.6 to 3.7 s after the quorum's return, and the generator first
sent them 0.3 to 2.0 s late. Each then got 23 to 29 `overloaded` answers, from all seven banks. Seven got no other answer,
and had requests open only in their last 1.6 s. Two first got `pending` from three banks. Those two may have committed,
because a worker refuses a retry before it looks for the payment in the ledger. Admission that ignores a payment's age is
therefore the main cause.

**The endurance part passed.** It had a power loss of one bank and two of all, a 3:4 partition for 40 s, three validators
paused for 40 s, and one bank's traffic to and from validator ports dropped for 40 s. The second power loss of all banks came 14 s into
another pause of three validators. Each 40 s fault outlasted the 30 s lifetime of a batch, and orders were due during each.
Neither order with four approvals committed, and all four reveals named banks 2 and 6. No process exited, and no log had a
secret or the generator's address.

After the 40 s pause **the ledger resumed in 4.8 s**, against a target of 3 s. Six views were nullified in the first 2.4 s,
and the first new block was served at 3.9 s. The other three resumptions took 0.6 to 1.4 s. No earlier run had this fault,
so the effect of the change on it is unknown.

The review of the change found no fault in safety. These limits follow from the code and were not reproduced:

- A worker learns of lag and execution delay only with a new checkpoint. If execution alone stops, it sees a stall, and
  admits up to the bank's limit of 49,152 payments.
- During a stall, a copy whose wait for another bank's batch times out is answered `pending` but not admitted. If that
  batch never commits, the payment depends on the wallet's retry. The batch can delay it by 1.5 times the worker's
  latency, which is up to 45 s, but only while each attempt begins or ends in a stall.

## Run 12: retries of committed payments

Since `b7af184`, a worker with a full window looks up a payment that was in another bank's batch before it refuses it, and
its buffer budget is 384 MiB. Run 12 repeated both parts of run 11 once, with the same seed, schedules, limits and machine
sizes, on new machines. **Both passed.**

| Retry storm | Run 11 | Run 12 |
|---|--:|--:|
| Payments that missed the 10 s deadline | 28,458 | **35,009** |
| Those with a quorum throughout | 9 | 0 |
| Worst second's p99.9, for arrivals after the 10 s pause | 9.7 s | 7.9 s |
| `overloaded` answers | 1.4 million | 0.52 million |
| Requests whose connection failed | 18,386 | 0 |
| Resumption after the 3 s and the 10 s pause | 0.3 and 2.0 s | 0.4 and 2.4 s |
| p99 is back at its earlier level after | 13 and 17 s | 10 and 15 s |
| The generator's send lag, p99 | 1.7 s | 1.7 s |

More payments missed the deadline than in run 10 or 11. All of them arrived at least 4 s before the quorum's return, so the
checker permits it. The first large commit was acknowledged about 1 s later after the pause than in run 11, for an unknown
reason. The pauses count from the banks' start, and fell 1.2 s earlier in the load.

One run does not show that the part always passes, or which of the two changes removed the failed connections. These
machines may also have been faster: the endurance part's p50 before its first fault was 159 ms, against 178 ms.

In the endurance part, **the ledger resumed 3.6 s after the 40 s pause** of three validators, against a target of 3 s. The
other three resumptions took 0.3 to 1.6 s. Neither order with four approvals committed, and all four reveals named banks 2
and 6. No process exited, and no log had a secret or the generator's address.

`closes_connection_that_reads_no_result` is as strict for the new budget as it was for the old one. Each connection holds
64 MiB plus its response bodies, so six exceed 384 MiB by the same fraction as four exceeded 256 MiB. The assertion and the
120 s deadline are unchanged, and no server timeout closes such a connection that early. The test was read and not run.

The review of the change found no fault in safety: the worker returns a certificate only for the submitted body's hash. The
change adds no test of the lookup. These limits follow from the code and were not reproduced:

- The lookup's 5 s timeout starts after the wait for the other bank's batch. If the validator stops answering, a submission
  can therefore take 8 s, although the API promises an answer after 3 s.
- Lookups share the queue of 8,192 wallet queries, so retries can cause `overloaded` answers to queries.
- A committed payment is still refused if it was only in the worker's own batch, or after 50,000 to 100,000 later ones.
- A submission releases its permit before its response is sent, and refusals also count against the buffer budget. A burst
  can therefore still close a connection whose client reads slowly.

### The times of runs 10 to 12

| Fault | The ledger | All banks are current after |
|---|---|--:|
| SIGKILL of one process at every bank, with up to 1 s until its restart | Resumes within 0.6 s | 2.0 to 2.3 s from the kill |
| One or two banks without power for 9 to 13 s | Pauses for up to 0.2 s | 1.7 to 2.5 s |
| One bank paused for 10 s | Pauses for 0.2 s | 1.5 s |
| Two banks cut off for 10 to 12 s, in one direction or both | Pauses for 0.2 s | 1.3 to 1.6 s |
| One validator cut off for 40 s | Pauses for 0.2 s | 1.4 to 1.7 s |
| One clock a minute slow or an hour fast | Pauses for up to 0.3 s at a time | 0.1 s |
| One disk full for 10 s | Continues | 1.8 s |
| A disk that is outdated by 130,000 payments | Continues | 3.9 s |
| A lost disk; 420,000 payments | Continues | 8.1 s |
| The same for 330,000 payments, while one peer sends false state and one none | Continues | 19 s |
| No quorum (3:4) for 12 or 40 s, or all banks paused for 5 s | Resumes in 0.3 to 0.6 s | 0.2 to 0.3 s |
| Three validators paused for 40 s, while their workers run | Resumes in 3.6 to 4.8 s | 0.3 to 5.2 s |
| All banks without power, seven times | Resumes in 1.1 to 1.6 s | 1.1 to 1.8 s |
| Three lost disks with 740,000 payments, and the all-bank restart 8 s later | Resumes in 14 s, when the first download ends | 23 s |
| The quorum depends on a validator that restarts, with round trips of about 170 to 315 ms | Resumes in 3.4 s | 3.7 s |
| Five honest banks split 3:2 for 24 s, while two banks with [`twins`](../docs/byzantine-banks.md) reach both sides and raise the timeouts; three times | Resumes in 0.4 to 8.8 s | 2.2 to 5.0 s |

| Condition, for 15 to 35 s | p50 | p99 | Payments/s |
|---|--:|--:|--:|
| None | 167 to 173 ms | 209 to 220 ms | 1,470 to 1,510 |
| One disk limited to 20 operations per second | 185 ms | 351 ms | 1,520 |
| All disks limited to 80 operations per second | 1.8 s | 2.1 s | 1,500 |
| 500 ms round trips between banks, and 235 ms to wallets | 2.3 s | 2.6 s | 1,540 |
| Four banks' packets delayed by 40 to 150 ms | 735 ms | 1.0 s | 1,500 |
| The same, with two of the other three banks down | 1.3 s | 1.7 s | 1,460 |
| Every bank's packets delayed at random by up to 200 ms | 1.8 s | 2.1 s | 1,480 |
| Two banks with `validator_flood` and `worker_flood` | 193 ms | 412 ms | 1,470 |
| Two with `twins` and `withheld_batches` | 301 to 350 ms | 682 to 940 ms | At least 1,490 |
| Two with `false_answers`, and `silent_leader` or `censoring_leader` | 200 ms | 2.0 s | 1,500 |
| Two with `false_checkpoints` and `single_recipient` | 172 ms | 2.2 s | 1,410 |

## Run 13: faster resumption

Run 13 checked the release's code, which has the fixes for [three slow resumptions](timeout-backoff.md#three-slow-resumptions).
Each part ran once, with run 10's seed, rates and limits. **No part had a violation, but the ledger twice missed the 3 s
target for resumption.** [recovery-times.md](recovery-times.md) has all times. Of the payments, 503 had
real proofs.

| Resumption after | Runs 10 to 12, 4 cores per bank | Run 13, 2 cores per bank |
|---|--:|--:|
| Three 3:2 splits with `twins` | 8.6, 0.4 and 8.8 s | 2.0, 1.2 and 1.9 s |
| Three validators paused for 40 s | 4.8 and 3.6 s | **3.4 s** |
| A restart of the fifth validator on a slow network | 3.4 s | **3.1 s** |
| A 3:4 partition for 40 s | 0.6 and 0.3 s | 0.5 s |
| A power loss of all banks | 1.1 to 1.6 s | 2.1 s |

After the pause, two views were nullified, against six before. The first two new blocks were proposed at 0.2 and 0.5 s, but
the second was served only at 2.0 s, and the next eight at 3.4 s. The time therefore probably went to executing the backlog.
On the slow network, the restarted validator adopted its peers' timeout of 0.61 s and voted at 1.3 s. The first new block
was proposed at 2.2 s and served at 3.1 s.

Little machine time was left, so the run differed from the earlier ones:

| Part | Machines | Schedule |
|---|---|---|
| Byzantine, 285 s | Eight, with 2 cores each instead of 4 per bank and 8 for the generator | Run 10's, then `future_time`. The changes of behavior fell 7 s earlier in the load |
| Endurance, 310 s | The same | Run 12's first 175 s; run 10's slow network; a resharing and a power loss of all banks; SIGKILLs; a 2:5 partition; a full disk and a slow clock; `censoring_leader` and `repeated_batches` |
| Retry storm, 90 s | One idle machine, with a network namespace and 4 cores for each bank and for the generator | Run 12's |
| Disks, 370 s | The same, but shared with builds and tests | Run 7's without full disks; an old disk, a resharing, pauses and a one-way partition |
| Six key generations | The same | Run 7's |

The smaller banks had less spare capacity: p50 before the first fault was 272 ms, against 159 ms in run 12. The generator
ran 2.2 s late at p99 in the endurance part, and 2.3 s in the retry storm. It got 0.10 million `overloaded` answers there,
against 0.52 million in run 12, so the storm was probably milder. The times are no clean comparison of the code.

**Bank 6 did not vote for 78 s of the Byzantine part.** It started a state transfer when it restarted to flood the others,
and each change of behavior restarted it, every 15 to 20 s, before it had caught up. Two of its downloads took 11 and 13 s
and were followed at once by another. Its log shows that it began at height 0, because the twins have their own disks. The two
slow downloads came during and just after its flood, which had probably exhausted its own rate limit at each peer. Its turns with `censoring_leader` and
`repeated_batches` thus tested nothing, so both were added to the end of the endurance part, before that part began. Bank 2
voted for 9 of the 15 s with `false_checkpoints`.

Trials in the namespaces preceded the run, most of them on a heavily loaded machine. None that was judged had a violation.
With the code before the fixes, the ledger resumed in 6.8 to 10.7 s after five `twins` splits, in 7.0 and 0.6 s after the pause
(the second followed by 2.2 s without a block), and in 2.9 to 5.0 s after four restarts on the slow network. A retry storm
with the first version of the fixes had 4,204 requests whose connection failed. Run 13's had none.

## What remains

None of these was fixed.

- **While a backlog drains, a payment can take 8 s or more despite a quorum**, because admission ignores its age. In run 10,
  151 missed a 10 s deadline; in run 11, 9; and in runs 12 and 13, none. On run 13's 2-core banks, p99 was 18 s for
  payments that arrived just after a 40 s outage. Their deadline was 180 s.
- **The ledger resumed 3.4 s after a 40 s pause of three validators** (run 13).
- **The ledger resumed 3.1 s after a restart of the fifth validator on a slow network** (run 13).
- A 2-core Byzantine bank that restarted every 15 to 20 s needed 78 s to fetch the whole ledger (run 13).
- **The ledger resumed after 3.3 s** when the quorum depended on a bank that restarted 12 s behind. Run 4 took 4.4 s.
- `/ready` can be wrong for one 50 ms update interval after a pause or a clock step.
- A bank that is cut off keeps serving its last checkpoint with status 200. The checkpoint is valid and has its time, but
  the client must notice the age.
- One peer with false state and one with none made a state transfer about 2.3 times slower per payment.
- The step from 30 ms to 500 ms round trips paused the ledger for 3.9 s, in runs 7 and 10.

The runs do not check these:

- With the release's code: slow disks, packet loss, 500 ms round trips, a random schedule, or more than 370 s on one ledger.
  The retry storm, corrupt files and the all-bank restart ran with it only on one machine.
- A power loss during key generation. The one that was aimed at it came just after the key was complete. The SIGKILLs had
  random times, and many of them came after it too.
- Invalid dealings, `identify` orders, withdrawals, more than one worker per bank, and unlinkability.
- A request for shares that goes directly to a custodian without a committed order.
- The operator's set-up. The benchmark's banks share seed-derived keys and use no ceremony.
- The last 80 s of the log of bank 7's first machine in run 7, which was lost with it.

## The second check

A model that wrote no product code made this check. It changed the
[history checker](history-checker.md#where-it-could-not-fail) and the workload. Runs 3 to 5 had no all-bank restart, no
faults during key generation, no full disks or corrupt files, and no Byzantine validators or workers.

### Method

Seven 4-core machines with 30 ms round trips ran the banks, and an eighth ran `workloads/endurance.toml`. A power loss
discarded unsynced writes. Each run had a new seed for the workload and for each random schedule.

| Schedule | Faults |
|---|---|
| Random and isolated, 560 s | Power loss or pause of one bank or all; partitions 2:5 and 3:4; clock steps of 5 s to 1 h; one disk at 20 IOPS; SIGKILL |
| Fixed, 380 s | Bank 4's whole directory replaced with an old copy, consensus log included; a resharing; bank 7's machine replaced; a resharing with a power loss of all banks; one-way partitions; all disks at 80 IOPS; 500 ms round trips; a 40 s outage |
| Random and overlapping, 300 s | Bank 2 isolated while others lose power, pause, slow down or step their clocks; 2% loss; all clocks off by up to 0.9 s |
| Random crashes, 380 to 460 s | Power losses, pauses, a 2:2:3 partition, and SIGKILL of a random process at every bank |

Runs 4 and 5 each had about two minutes without a fault, and run 5 drew no packet loss.

The fault log came from observation and not from the schedule. Each machine sent 40 UDP heartbeats per second with its
clock and the peers that it heard, and a probe asked each bank for `/v1/checkpoint` about 14 times per second. The log
omits 0.35 s on each side of a change of the quorum, and covers 97% of each run.

### Results

| Run | Code | Valid payments acknowledged | Approved orders completed | Checker | Resumption after a power loss of all banks |
|--:|---|--:|--:|---|---|
| 3 | `31de67e` | 2,694,768 of 2,694,768 | 60 of 60 | No violation | 2.3 to 5.2 s, 10 times |
| 4 | `a9edea3` | 2,696,644 of 2,696,644 | 60 of 60 | **`real_time_order`**, a false alarm | 1.5 to 2.6 s, 13 times |
| 5 | `cc010d6` | 2,694,140 of 2,694,140 | 60 of 60 | No violation | See below |

The last column is the time until nine more blocks were served, because run 3's probe did not record block times. The
first new block came after 1.2 to 2.1 s in run 4, and 0.9 to 2.1 s in run 5 (11 times). About 1,000 payments in each run
had real proofs.

### Findings

| Run | Finding | Outcome |
|--:|---|---|
| 3 | A bank that was cut off or lagged rejected valid payments with `unknown_anchor`, 190,869 times, where the docs promise `unavailable`. Three such banks would end a simulated wallet's payment. No rule forbids it, since the bank did lag | Fixed. Runs 4 and 5 had no such answer |
| 3 | Seven of ten power losses of all banks took over 3 s by the table's measure. In one, opening the store took 3.2 s for 1,571 blocks | Fixed by faster replay and an earlier vote |
| 4 | `real_time_order` fired 43,944 times | The checker was wrong |

The saved history explained the false alarm. All occurrences named two payments of the frozen real wallet. The benchmark
resubmits that wallet's proof every 3 s with a new record each time, and twice the proof committed just after the
unfreeze. The wallet's next attempt got the same certificate, and the checker took that record's time for the payment's
first submission. A separate script reproduced the 43,944 from the history, and found none when it dated each body from
its first submission. The rule now does the same, and a model that did not write the change reviewed it. Run 4 was not
checked again with the corrected binary. Run 5 passed with both versions of the rule.

Run 4's second resharing never committed, because its submission met the power loss and the command failed.

## The first check

A model that wrote none of the validator, worker, store or checker made this check. It is not an audit. The same model
wrote the Byzantine banks and the fixes marked with an asterisk, which therefore had no independent check.

### Method

Seven 4-core machines with 30 ms round trips ran `septet bank run`, and an eighth ran `workloads/endurance.toml`: 30
minutes at 1,500 payments/s with 20 freezes, 20 unfreezes and 20 reveals of 5,000 payments. A power loss discarded
unsynced writes. The faults came in seeded random schedules, with a few seconds between faults:

| Schedule | Faults | Runs |
|---|---|---|
| Isolated, 570 s | Power loss or pause of one bank or all; partitions 2:5 and 3:4; clock steps of 5 s to 1 h; one disk at 20 IOPS; SIGKILL | 1, 2 |
| Overlapping, about 550 s | One bank isolated for minutes while others lose power, slow down or step their clocks; one-way partitions; 2% loss; all clocks off by up to 0.9 s | 1, 2 |
| Crashes, 270 s | 8 power losses of all banks and 10 of one, and SIGKILL of a random process at every bank, often during recovery | 1 |
| Chosen, 430 s | Full disks, corrupt files, slow disks, 500 ms round trips, two flooding banks, two false clocks in proposals, a 40 s outage | 2 |

Each run also replaced bank 7's machine, whose data and console records were lost. Run 1 had about three minutes
without a fault, and run 2 about two.

### Results

| Run | Code | Valid payments acknowledged | Orders completed | Checker violations |
|--:|---|--:|--:|--:|
| 1 | `71234b3` with the link limits | 2,693,843 of 2,693,843 | 60 of 60 | 0 |
| 2 | `ffa9464` | 2,692,128 of 2,694,968 | 60 of 60 | 0 |

About 1,000 payments in each run had real proofs, and the others simulated ones. Each run also refused 27,196 double
spends, 2,618 invalid proofs and about 6,000 to 7,000 payments of frozen wallets. No process exited without an injected
cause, and no honest bank was accused. After a power loss of all banks the ledger resumed in 1.1 to 3.0 s in run 1,
and 3.5 to 4.4 s in run 2.

**Run 2 failed the P4 criterion.** All 2,840 unacknowledged payments arrived during one power loss of all banks, the one
after which five banks briefly served an old checkpoint (the first finding below). Such a bank answers `unknown_anchor`,
and a simulated wallet gives up when three banks agree on a rejection. That cause is inferred from the times, because
the report keeps no single responses. The checker then accepted every `unknown_anchor`, so it reported nothing. A real wallet
retries after that code.

### Findings

| Found by | Defect | Fix |
|---|---|---|
| The probe: once in run 1, and at five banks at once in run 2 | A restarted validator was ready when its execution was current, but answered from its saved certificate, which is not synced. For up to 0.7 s it served a valid checkpoint more than 200 blocks older than one it had served before | * Readiness requires a current certified checkpoint |
| Full disks | A restarted validator said that it could not read its log and suggested deleting it; so did a worker. Three operators who obeyed would need the all-bank restart | * Only corruption gets that advice |
| A 3-minute trial | At 500 ms round trips the admission window took network delay for overload: goodput fell to about half, and median latency reached 19 s | A larger window |
| Review | One request could hold two million consensus messages, handled on the four runtime threads | At most 128 items per request |
| Review | No limit on a bank's request rate, and 16 GB of a validator's memory in incomplete messages | * Limits per key |
| Review | Repeated partitions doubled a link's silence timeout up to 32 s, so that TCP's backoff would delay recovery | * It doubles only after an immediate failure |
| Review | A 40-byte request made a worker read 4 MB, 32,768 times at once | A limit per bank |
| Review | One batch from a clock far ahead kept a worker from pruning its log | Batches carry ledger time |
| Review | A bank could fill every block with false accusations that execution verified serially | A false one suspends its sender's accusations |
| The `false_answers` test | A simulated wallet lost its certificate if a false `stale_freeze_root` preceded a real freeze. The real wallet looks its payment up | * It resubmits its earlier proof |

The review's findings were reasoned from the code and not reproduced before their fixes. It found no fault in the vote
log, the nonce rule, block backfill, freezes or store recovery.

The first version of the readiness fix only compared the bank's certified height with its peers'. Run 2 showed that this
was not enough: after a power loss of all banks, every saved certificate is equally old. The validator now also waits
for a certificate that covers its store's height at startup. Readiness has since come to require a certified startup nonce.

A local run reproduced the failure: 30 payments/s at 400 ms round trips, banks 1 and 2 killed, the others 7 s later,
every saved certificate replaced with an older copy, and banks 1 to 5 restarted. Before the fix, 448 of 665 payments were
acknowledged, with 663 `unknown_anchor` answers. With it, 664 of 664 were, with none.
