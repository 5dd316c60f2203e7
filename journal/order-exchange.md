# How orders gather approvals

## Problem

Five consoles must see the same document and targets before anything reaches the ledger. Any console can be down for
days, be restored from a backup, or lie. The fifth approval of a freeze must take effect within 500 ms.

## Options

Only the last was built; the first two were rejected by argument.

| Option | Why not |
|---|---|
| Proposals and approvals as ledger operations | One bank could write 32 MiB documents into storage that is kept for ever. |
| Push to six peers with a retry queue | Each sender needs six durable queues, the sender sets the rate, and a restored receiver never gets what it had acknowledged. |
| One append-only feed per console, read by long poll | Chosen. The reader keeps one cursor per peer, and catching up is the normal code path. |

- Cursors are random identifiers. With a counter, a restored console reuses numbers and its peers skip its next statements.
- Downloads are separate jobs with four permits per peer, so a large or stalled document delays no approval.
- Any approver serves the order, and a wrong target list is fetched again from each further approver. Otherwise a proposer
  could give the recipients a wrong list and so suppress the result.
- The quota is charged to the serving bank. Charging the proposer would let it stall an honest relay's feed. The first
  version also charged committed orders, which would have spread recovery from disk loss over days.

## Measurements

`benches/console.rs` of `septet-bench`, development profile, on a shared 32-core machine with a load average of 95 to 200.
The figures show proportions only.

From the fifth approval of a one-account freeze until the proposer's console showed it committed: 69 to 163 ms in eight
runs. For 2,000 freezes approved in bulk it took about 8 ms per order.

**Wrong guess:** one disk sync per committed order. Recording 64 commits per transaction gained nothing:

| Alternating runs, seconds after the fifth approval | 1 | 2 | 3 |
|---|--:|--:|--:|
| One transaction per commit | 16.2 | 14.7 | 21.2 |
| 64 commits per transaction | 16.6 | 16.9 | 19.5 |

The change stayed, because commits are now recorded in ledger order by one task, and an urgent approval no longer queues
for the write lock behind thousands of jobs. A console's profile was flat, with context switches (13%) and Ed25519 at the
top. Untested suspects: all seven consoles submit each order once the 100 ms head start of the fifth bank has passed,
and a worker keeps about 250 control operations in flight.

## The queue

With 10,400 orders the queue page took 26 ms, and its last page 64 ms, by scanning a view that derives each status. A
stored status would need a timer for expiry. A generated column now holds the time until which an order is in progress,
so the clock is a query parameter, and orders in progress and finished orders each come from an index.

| Release build, median, ms | 50 orders | 10,400 orders | Last page |
|---|--:|--:|--:|
| Indexes, two runs on an idle machine | 3.6, 1.8 | 9.5, 9.7 | 10.0, 10.8 |
| Indexes, with the rows inserted directly into the database | 1.6 | 1.5 | 2.6 |
| Indexes and no transparent huge pages, on a busy machine | 1.8 | 1.5 | 2.7 |

**Wrong guesses** for the first row: a bad query plan (each query took under 1 ms), and noise from five samples (a hundred
gave the same). A profile put 67% of the time in the kernel, zeroing huge pages for mimalloc. Approving 10,400 orders in
a minute leaves 300 to 500 blocking threads with a heap each, and the following requests rotate through them.

## Relaying, quotas and drafts

- Other consoles relay a bank's signed statements and its orders over any number of hops: at once while it is unreachable, and otherwise about every 30 s. The proposer
  therefore need not stay online. A console with an empty disk recovers published orders, its own decisions, documents and results in the same way.
- One bank can make another store about 4 GiB per day for uncommitted orders. Past that, its feed waits until the next UTC day. A console reads documents and target lists
  for each other bank one at a time, at up to 32 MiB/s.
- A backup, a standby or a clone of the console's machine could publish a discarded draft. Discarding therefore revokes the draft's id on the ledger. The other banks see
  the id, but not the content or the reason. A restore also clears the makers' reviews of undecided orders, and of restored approvals that a key replacement voids.
- Before it rejects an order, a console waits up to 5 s for the other consoles to say whether a second console of its bank has approved it. A missing answer fails the
  request only if the audit log shows a restore or a gap since the day before the order was served.
