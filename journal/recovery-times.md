# Recovery times of release 0.1.0

These times are from commit `0cf39a3`, in which leaders changed with every block.

The load was `septet-bench run workloads/endurance.toml --network net`, shortened to five or six minutes: 1,500 payments/s
with simulated proofs, and court orders. Round trips between banks took 30 ms. Times count from the end of the fault, or
from the start of the last bank's processes. The ledger has resumed when it has three new blocks; the target is 3 s. A
single figure is one measurement. Each latency is the median of the per-second percentiles, without a condition's first
3 to 5 s. Wallets tried another bank after 2 s without a result.

## On separate machines

Each bank and the generator had one virtual machine with 2 AMD EPYC cores. The machines were shared, and their speeds can
differ by a factor of two.

| Fault | The ledger | All banks are current after |
|---|---|--:|
| SIGKILL of one process at every bank, with up to 1 s until its restart | Resumes in 1.7 s | 5.2 s from the kill |
| One bank without power for 11 s | Pauses for 0.2 s | 5.2 s |
| Two banks without power for 30 s, on the slow network below | Pauses for 0.6 s | 4.1 s, once the network is fast again |
| Two banks cut off for 10 s | Pauses for 0.2 s | 3.0 s |
| One disk full for 8 s, while another bank's clock is a minute slow | Continues | 3.1 s |
| A lost disk with 310,000 payments, while one peer sends false state and one none | Continues | 30 s |
| No quorum (3:4) for 40 s | Resumes in 0.5 s | 0.6 s |
| Three validators paused for 40 s, while their workers run | **Resumes in 3.4 s** | 0.4 s |
| All banks without power | Resumes in 2.1 s | 2.0 s |
| The quorum depends on a validator that restarts, on the slow network | **Resumes in 3.1 s** | 3.3 s |
| Five honest banks split 3:2 for 24 s, while two banks with [`twins`](../docs/byzantine-banks.md) reach both sides and raise the timeouts; three times | Resumes in 1.2 to 2.0 s | 1.7 to 4.1 s |

| Condition, for 15 to 35 s | p50 | p99 | Payments/s |
|---|--:|--:|--:|
| None | 272 ms | 496 ms | 1,460 |
| The slow network: four banks' packets delayed by 40 to 150 ms, and two of the other three banks down | 1.3 s | 1.8 s | At least 1,500 |
| Two banks with `validator_flood` and `worker_flood` | 595 ms | 903 ms | 1,510 |
| Two with `twins` and `withheld_batches` | 413 to 485 ms | 0.8 to 1.1 s | At least 1,500 |
| Two with `forged_batches` and `invalid_proofs` | 358 ms | 575 ms | 1,520 |
| Two with `future_time` | 352 ms | 550 ms | 1,510 |
| One with `censoring_leader`, and one with `repeated_batches` | 311 ms | 582 ms | 1,500 |
| Two with `false_answers`, of which one has `silent_leader` and one lags | 426 ms | 2.6 s | 1,500 |
| Two with `false_checkpoints` and `single_recipient`, which also lag | 398 ms | 2.4 s | 1,460 |

A backlog drains only as fast as spare capacity allows, and banks do not prefer older payments. After the 40 s partition,
p99 was under 1 s again in 18 s, and after the 40 s pause in 13 s. Payments that arrived just after these outages took 18
and 12 s at p99.

## On one machine

Each bank and the generator had a network namespace and 4 of the machine's 32 AMD EPYC cores. They shared one disk.

| Fault | The ledger | All banks are current after |
|---|---|--:|
| One bank paused for 10 s | Pauses for 0.2 s | 1.1 s |
| All banks paused for 5 s | Resumes in 0.3 s | 0.2 s |
| Three validators paused for 40 s, while their workers run; three times | Resumes in 0.8 to 1.4 s | |
| Two banks cut off for 10 s, in one direction | Pauses for 0.2 s | 1.3 s |
| SIGKILL of all validators | Resumes in 1.3 s | 1.9 s from the kill |
| A corrupt store or log, then deleted; 110,000 to 200,000 payments; four times | Continues | 2.7 to 3.8 s |
| A disk that is outdated by 190,000 payments, while another validator runs 10% of the time | Continues | 8.5 s |
| A lost disk; 380,000 payments | Continues | 7.3 s |
| Three or four lost disks, and the all-bank restart 15 to 17 s later | Resumes in 1.7 s | 1.5 to 1.7 s |

With the load of `retry-storm.toml` (8,000 payments/s, two `future_time` leaders and retries after 300 ms), p99 was 0.7 s.
It returned to that level 5 s after a 3 s outage, and 6 s after a 10 s outage. The second made 22,009 payments miss a 10 s
deadline. Every payment that arrived after it met the deadline, with a p99.9 of 5.1 s in the first second.
