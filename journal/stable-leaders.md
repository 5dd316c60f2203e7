# Stable leaders, direct acknowledgements and early listing

## Problem

A payment took eight one-way delays, and the bound for one leader and seven banks is four. Two faulty leaders wasted
their turn in every rotation, so p99 was 472 to 600 ms with them and 183 ms without.

## Method

`cargo run -p septet-simulation --example critical_path`: 143 payments/s for 30 s of simulated time, 30 ms round trips (each
message takes up to a quarter longer), 1 ms syncs, and free computation. A run is deterministic, so each figure is one run.
The workers' seal interval was 15 ms throughout. **The tables measure neither real time nor CPU cost**; [Performance](../docs/performance.md)
has those for the whole system. An attempt to compare block intervals on a real machine failed: workers used 6 to 21 ms of CPU per payment over all banks and saturated it at under 5,000 payments/s,
as earlier on hosts without IFMA. The 10 ms block interval is therefore a choice for latency, not yet weighed against CPU time.

## Each step

| | p50 | p99 | Views/s |
|---|--:|--:|--:|
| Rotation, certificates from the origin | 153 | 183 | 26 |
| Checkpoint signatures with the finalize vote, and stable terms | 122 | 147 | 88 |
| Validators count the acknowledgements themselves | 105 | 130 | 86 |
| The leader lists a batch on its own acknowledgement | 86 | 112 | 83 |

The second row has two changes. Speculative execution removes one delay of about 17 ms, which leaves about 14 ms for
stable terms; I did not measure the two apart. The last two steps were measured by switching them off in the final code.

## Stable terms against rotation

Both have every other step. The rotation is [`experiments/pipelined-handoff`](../experiments/pipelined-handoff/README.md).

| p50, p99 | Stable terms | Rotation with handoff |
|---|--:|--:|
| No fault | 86, 112 | 102, 161 |
| Two banks lose power | 88, 117 | 104, 166 |
| Two silent leaders | 85, 118 | 102, 162 |
| Two leaders that list every batch 90 ms late | 92, 202 | 116, 170 |
| Views/s | 83 | 37 |

Stable terms win except against leaders that stay just within the deadline, whose blocks a rotation replaces at once. Rotation
needs less than half the blocks. Its figures without a fault are worse than I expected. A handoff should give about 50 views/s, so
some leaders were probably skipped or waited; I did not trace it.

## Early listing against confirmed batches

The alternative is [`experiments/confirmed-batches-only`](../experiments/confirmed-batches-only/README.md). The two selective senders give
their batches to the current leader alone, which is their best attack on early listing.

| p50, p99, longest gap | Early listing | Confirmed batches only |
|---|--:|--:|
| No fault | 84, 102, 38 | 101, 120, 39 |
| Two selective senders | 84, 139, 94 | 102, 120, 37 |

Early listing gains 17 ms for every payment. Under attack it still has the better median, and loses 19 ms at p99: each sender costs one
fetch per term before it is demoted. That is within the target of 250 ms for two Byzantine banks, so early listing stays.

## Under faults

| | Before: p50, p99, longest gap | After |
|---|--:|--:|
| Two banks lose power | 162, 217, 210 | 88, 117, 245 |
| Two disks with 100 ms syncs | 233, 485, 474 | 92, 132, 243 |
| One bank at 90 ms | 164, 236, 98 | 89, 166, 97 |
| Two silent leaders | 229, 472, 344 | 85, 118, 240 |
| Two censoring leaders | 160, 246, 114 | 86, 145, 373 |

In the later runs the faults start under load, at the current leader and the next, which is the worst case for the gap. Each
gap occurs once per suspension. Two censoring leaders miss the goal of 250 ms, because each uses a whole deadline. A separate
deadline for listing would save about 100 ms by my calculation, and would leave no margin for an honest leader that has to be sent
the certificate first. Two leaders whose blocks are from the future give 351 ms in the same way. Refusing such a block at once would not
help, because a leader can get the same wait by sending its block to too few banks. The bound for two consecutive faulty leaders is
two view timeouts and one commit, and 250 ms would need a timeout of about 90 ms, which one bank at 90 ms already exceeds.

## Slow disks within the timeouts

In the simulation, two leaders with 100 ms syncs time out and are suspended. On a busy real machine the view timeout grows with the load, and they
kept leading: at 3,000/s without IFMA, p99 was 440 to 480 ms at every entry bank, and the wait for a proposal was 43 ms instead of 24. A bank
now declines its terms when its own syncs outlast the quorum's finalizations. A threshold relative to the view timeout was rejected on paper,
because banks that share a slow disk, or are all slow, would then all decline. With 45 ms syncs, the simulation suspends neither bank without the rule.
The first version judged by one term. A model's review found that a faulty leader could then shorten an honest bank's measured delay by sending it
its blocks late, so it now takes the terms of three leaders.

## Decisions

- **Acknowledgements count without a signature check.** The link already authenticates the worker. Signatures are verified only
  by a leader that must attach a certificate, or by a voter that forwards one.
- **A term can end by a flag in its last block.** Terms counted only in views last four minutes on an idle ledger. Filling them
  with empty blocks would cost as much as full load. The flag costs one more delay per change of leader, below full load only.
- **No handoff between terms.** An early vote lets the outgoing leader fail the next term, and so have an honest bank suspended.
- **Demotion lasts one term and follows a voter's report.** The plan was a timer at the leader. Two faulty banks defeat that by
  acknowledging to the leader alone. A demotion of ten minutes would let one pause of a voter disable early listing.
- **The engine's rule for silent leaders is off.** Skipping a timeout advances the engine's clock, after which every bank that
  is not among the next five voters looks silent.
- **Clocks are corrected by the median.** A leader with a slow clock now holds block time back for a whole term, so voters must
  refuse old times. Without the correction, that rule would turn a fast clock, which used to be harmless, into a fault.
- **The nonce rule withholds eight notarize votes** instead of waiting for nine more blocks, which takes nine seconds on an idle ledger.
  Three retained votes per peer still suffice: a log that lacks any vote lacks the last one.

## Tests, and the rule without which each fails

| Rule switched off | Result |
|---|---|
| Deadline of a batch | A censoring leader delays payments by 5.2 s |
| Suspension | A commit gap of 295 ms in every rotation, against 91 ms |
| Forwarding of certificates | The honest leader is suspended |
| Verification before forwarding | A batch with three valid acknowledgements is ordered |
| Fetching from the leader | None of the leader's early batches commits |
| Demotion | The leader lists 46 of 50 selective batches, against at most 5 |
| Limit on unfinalized views | 198 views in 20 s, against at most 110 |
| Clock correction | No payment commits |
| Withheld notarize votes after the nonce | The restored bank signs two blocks in one view |

560 random seeds passed on the first version that had all these steps, and 288 others after the first fix below. None failed.
The random scenario has no Byzantine leader.

## Mistakes

- A bank never put its own nonce in its own pool. Under rotation the next leader listed it. With terms, a fifth bank that returned as
  leader was not ready for 5 s, and its workers acknowledged nothing.
- The first test of the nonce rule passed without the rule, because the victim became ready after the forking leader's term.
- Banks that started late were suspended before they could misbehave, and two tests of faulty leaders saw no fault. Terms before
  the first block of an epoch no longer count.
- A new batch overtook those queued during an outage, because the leader listed it early while the old ones waited for a retry.

## Batches with one recipient

`settles_payments_whose_batches_reach_one_bank` asserted that no batch of the two faulty banks commits. It failed once, and `2088251`
weakened it without a trace. In three later runs, bank 2 committed 0, 1 and 30 payments. Its own term had ended in the last two, in which
every honest worker fetched three and two batches from a leader. In the first, none fetched any. The faulty worker withheld `GetBodies`
but answered the newer `GetBatch`, so as leader it supplied its own batches. It now withholds both, and the test asserts zero for bank 2.

Bank 3 sends to an honest bank, which may list those batches as leader. The simulation checks the exact counts of that case in
`orders_a_batch_with_one_recipient_only_if_that_bank_leads`.

## When a leader waits for five acknowledgements

- A voter that lacks a batch 12 ms after the proposal [has its worker fetch it](../docs/protocol/batches.md#batches-that-a-leader-lists-early)
  from the leader, and tells the leader.
- The leader then lists only confirmed batches of that origin for the rest of its term, and sends their verified certificates
  with the block. So a true report costs one round trip, once per term, and a false one a one-way delay.
- It also sends certificates for control batches, for batches that it lacks itself, and beyond 128 KiB per origin and block.
- It lists no unconfirmed batch of an origin that has one older than 50 ms, and none while a [startup nonce](../docs/protocol/ordering.md#restart-rules) is pending, since that bank's workers cannot acknowledge it yet.
  It also lists none while its own [links are full](../docs/protocol/links.md#when-payments-exceed-the-bandwidth).
