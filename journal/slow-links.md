# Slow links

## Problem

A model's stress test of 0.3.0 limited the links between banks. A bank that had missed 10 MB received 149 MB over 10 Mbit/s and was still not ready after 120 s. With 800 payments/s
offered over uploads of 4 Mbit/s, nothing committed for 30 s and a freeze took 39 to 66 s. Calls had fixed timeouts, hedging ignored arriving bytes, senders ignored cancellations,
and an order waited behind whatever the socket had accepted. [The protocol page](../docs/protocol/links.md) describes the result.

## Flow control

| Option | Why not, or why |
|---|---|
| Priorities in the outbox alone | The queue is in the socket buffer and in the router |
| A connection per priority, or `TCP_NOTSENT_LOWAT` | Neither shortens the router's queue, which all processes of a bank share. The runtime does not expose the socket either |
| A fixed window | It is too small for a fast link or too large for a slow one |
| A window that follows the queueing delay, as in LEDBAT | Chosen. It needs no knowledge of the bandwidth or of other processes |

The first version adopted any delay that lasted twelve round trips as the new minimum, to survive a longer route. Six connections then raised each other's minimum in turn: in a model of one
queue at 4 Mbit/s the delay reached 1,586 ms, and catch-up took 94% of a link from payments. Now that happens at most every 30 s, and the model's delay is 56 to 109 ms from 4 Mbit/s to 1 Gbit/s. The windows are not fair:
at 1 Gbit/s one of six took 89% of the link. A connection that starts while the link is full measures too high a minimum until the queue next empties.

## Payments beyond the bandwidth

These figures come from the deterministic simulation, so they depend on no processor: 1,000 payments/s offered, uploads of 4 Mbit/s, and round trips of 30 ms. Payments alone would fill those links at 552/s.
Each row adds to the one above, and has one run. The first two were measured from 8 and 6 s after the load began, and the others from 6 to 10 s.

| Change | Payments/s | Freeze, ms |
|---|--:|--:|
| Windows and cancellation, no sealing during a backlog, a minimum admission window of 16, and backoff of certificates | 65 | 1,557 |
| An overdue acknowledgement counts as a backlog, and the leader lists only confirmed batches | 44 | 941 |
| A missing batch gets 500 ms to arrive, sealing waits a little for the slowest banks, and batches omit their hints | 207 | 621 |
| Batches stay open for up to 250 ms, and certificates wait for a second | 261 | 573 |
| Blocks are up to 150 ms apart | 326 | 569 |

The wrong guess was that priorities would suffice. Urgent traffic can fill such a link by itself: each batch causes 42 acknowledgements, and each block about 10 kB from every bank. In the second row, the
two slowest banks also fetched nearly as many bytes as the origins sent, because execution asked for batches that were still on their way.

The stress test's banks sent 15 Mbit/s for 800 payments/s, so 4 Mbit/s carry 213/s at that cost per payment. The result is 1.5 times that, but only 59% of the bound of 552. We have not broken the rest down.

## Why the leader's two changes are safe

A leader with full links lists fewer batches and proposes later. Voters' rules and all timeouts are unchanged, and a faulty leader could always do both, so safety is unaffected. For liveness, a confirmed
batch is still listed in the next block. That block is at most a quarter of the leader's view timeout later, and the timeout is 3.5 times a delay of which a batch needs 1.75. If a term fails anyway, the
usual backoff lengthens the timeout, while the interval stops at 150 ms. Only the own bank's workers can report a backlog.

## Catch-up

A returning bank missed 3,000 payments in the simulation, and had a download of 4 Mbit/s. With hedging by progress it received 1.35 times its gap, packet headers included. When it installed a snapshot first
and restored the skipped blocks later, it received 1.66 times. Before an install it had also asked all six peers for a chunk of 4 MiB to read one block's time, which is now a request of its own.

A rule that never hedges a transfer with progress would let a faulty bank hold it for hours by sending slowly. The comparison with another source at doubling intervals prevents that, and costs under 15% in its unit test.
Snapshot parts are not hedged: a source that is too slow is abandoned after at least 60 s.

## Real sockets

The stress test's two cases ran once each with `tc` on loopback and simulated proofs, on an AMD EPYC (Zen 5, AVX-512 IFMA) that other builds kept at a load average above 500 on 32 cores.

| Case | 0.3.0 | Now |
|---|---|---|
| A bank that missed 12,078 entries, about 10 MB, returns over 10 Mbit/s | Not ready after 120 s and 149 MB | Ready after 15 s and 13 MB, rounded down |
| 800 payments/s over uploads of 4 Mbit/s | 37 to 56 commits/s, and a freeze in 39 to 66 s | About 160 commits/s around the freeze, which took 3.7 s with the polling of its status |

The aims were 1.3 times the gap and a freeze in 1 s. The first is about met, and the second only in the simulation. An idle machine has not run either case.

## Packet loss

With 1% loss, 30 ms round trips and 100 payments/s, the simulated p99 is 177 ms. The model delays a stream by two round trips for each loss, and omits TCP's reduction of its rate.

## The oldest payments first

A queue of refused payments at the worker would delay the answer that sends a wallet to another bank. Instead the admission window is up to a quarter larger for a payment with an older anchor, which retries keep.
A full window then refuses the youngest first. A wallet can claim that advantage with an old anchor. Its gain under overload has not been measured.

## Thresholds of flow control

A route that becomes longer looks like a queue at first. Payments adopt the new round trip after a second and twelve round trips, catch-up after 30 seconds, and for the next 30 seconds neither adopts a still longer one.

A validator also reads and imports blocks and snapshots for catch-up in threads of a low priority.

A process that can get the same data from several banks asks them in turn:

1. It asks the next bank when one fails, or when no byte has arrived for a delay. After three silent banks, that delay doubles with each further one.
2. If several banks are sending, it keeps the one that will finish first and cancels the others. It returns to those if the answer is invalid. A bank that then takes twice the estimated time displaces no other again.
3. It compares a long transfer with another bank after four delays, and then at doubling intervals, so that a faulty bank cannot hold it up by sending slowly.
4. Once all but two banks have failed to supply a chunk of blocks or past entries, a validator waits at most 60 seconds for those two.

A worker seals no batch while its earlier batches still wait for the links to a quorum. It then waits up to half as long again for the remaining banks. Batches therefore grow, which
lowers the bytes per payment. Once these waits add up to about 200 ms within 3 seconds, the links count as full:

- The worker keeps each batch open for up to 250 ms, and sends its certificate only after a second.
- It [admits](../docs/protocol/batches.md#overload) only as many payments as were recently acknowledged in 0.6 s, once one has waited for 0.3 s.
- Its batches omit the hints that speed up verification.
- It waits 500 ms for the origin's copy of a missing batch before it asks another bank.
- Its validator, as leader, lists only batches that five banks have acknowledged. It also spaces its blocks by a quarter of the view timeout, and at most 150 ms.

Waits do not count while more than half of the worker's verification threads are busy, because its peers then read late for lack of processor time.
Two faulty banks cannot cause this state by reading slowly while the five others are connected. `septet_worker_backlogged_intervals_total` counts the waits in units of 10 ms.
