# Deterministic simulation

## Problem

The restart rules matter only in rare orders of events: a power loss between a vote and its sync, a restored disk during
an outage, a second crash during recovery. Real clusters reach them seldom and cannot repeat them.

## Design

commonware's deterministic runtime supplies the scheduler and the clock. Its network and storage were not enough: its
crash recovery restarts the whole runtime, not one process, and its streams have no delays or partitions. Each process
therefore gets its own context, with the store's `MemoryDisk` (lost and torn writes), its machine's clock offset, and a
network in which a connection falls silent after a power loss instead of closing.

A monitor sees every vote as it is sent and outlives all disks. It reports a double vote even if no peer received both,
and long before two of them cause a fork.

Nothing in the banks is mocked, so a seed costs about 10 CPU seconds on a loaded machine, mostly proof and signature
verification. Key generation is the most expensive part. Fifteen seeds in sixteen therefore start from disks on which
it has finished, and the sixteenth applies its faults to it.

`tokio::sync::watch` wakes its waiters in a random order. All node code uses `septet_link::Watched` instead.

## Does it detect anything?

The first 150 seeds passed, which proves little. I therefore broke the validator in six ways and ran the 17 tests, three
of which run random seeds.

| Mutation | Failing tests | Random seeds report |
|---|--:|---|
| Votes leave without a sync | 16 | Conflicting votes |
| Own votes are not replayed after a restart | 2 | Conflicting votes |
| An incomplete log may vote | 4 | Conflicting votes |
| The leader ignores unfinalized ancestors | 17 | A repeated batch |
| Peers' votes are not durable | 1 | Nothing in the 8 seeds |
| No timeout backoff | 1 | Nothing in the 8 seeds |

The one real defect that it found in the first version was the slow recovery in [timeout-backoff.md](timeout-backoff.md).

## Limits

Computation takes no simulated time, so overload is out of scope. A backup is restored only after later votes have
reached the peers, because the other case is a stated limit of the restart rules. Threads do not interleave inside a
task, so it cannot find a data race or a deadlock between locks.

## A false double vote in seed 1157

The second run of 2,000 seeds had one failure: "bank 5 signed conflicting votes in view 53". The bank had only lost power,
so the first guess was a vote that left before its sync. The log writer does not allow that. The cause was in the
simulation: a crash copies the disks at once, but the process's tasks can run once more before they are aborted. In that
step bank 5 finished a sync on the discarded disk and released a finalize vote. The simulated network dropped it, and the
monitor, which sits before the network, recorded it. The restarted bank then rightly sent a nullify vote.

A log line confirmed one message from bank 5 to each peer after its crash. The first fix cleared those messages, and the
seed passed, but for the wrong reason: the schedule changed, and with it every later fault. The monitor now only skips
them. The seed's debug trace is the same before and after that change, except for the verdict.

## Seed 1707

A payment under a new freeze root committed while its entry bank was killed. The retry reached an honest bank that had not
yet certified that freeze, and was called stale. The client proved again, and then found its nullifier spent by its own
first attempt. No money was lost, and a real wallet looks such a payment up, but the bank's answer was false.

A wallet takes its anchor and its freeze root from one checkpoint. So a bank with a later anchor knows the root, and only
a bank at the same anchor can be behind. Such a bank now answers `unavailable`, unless it has seen that root itself. The
test's client is unchanged.

It was the only failure among seeds 0 to 1,999. With the fix all 2,000 pass, with 121,321 operations.

## 10,000 seeds, and seed 1467

Of seeds 0 to 9,999 at `a37ac67`, 9,999 passed and none broke a safety check. In seed 1467, a bank with slow syncs recovered from an
empty disk, reported readiness and lost power at once. It came back as an observer, and five banks that included it made no progress.
The nonce rule marked the log `complete` in memory, and readiness did not wait for that record's sync. It now does.

The seed proves nothing about the fix: the scenario shares the runtime's random numbers, so any change to the code gives it other steps.
The first version of `keeps_a_complete_log_when_power_fails_right_after_recovery` passed without the wait, because the test's own link
took 1.8 s to reconnect, by which time a sync of 200 ms had finished. With syncs of 2 s it fails without the wait and passes with it.

With that fix, the rule for slow disks and the earlier anchor block, at `3d69211`, 4,325 seeds from the range 0 to 9,999 ran before the machines'
time ended. All passed.

## The initial disks and a third failed leader

Two tests of two failed leaders began to fail when custodians started to deal monthly keys: a commit gap of 270 ms against 250, and suspensions in another order. The
first guess was the verifier's new wait of up to 8 ms. The terms' log showed instead that bank 1's term failed at the start of every scenario, after 797 ms without a block, which it had not before.
The initial disks were copied one second after a payment, and that moment had moved. We infer that it now lay in the middle of a view, whose leader cannot propose again. With a third failed
leader, the third longest sample raised one bank's timeout, and all five remaining banks were needed.

The copy now follows an idle block by 100 ms. Both tests pass with their limits and seeds, and a new one checks that no leader is suspended at the start. The gap of 270 ms is real
for a ledger on which a third leader has failed within the last seven terms. No test bounds that case. A model that had not written the change read it, and found the tests as strict as before.

## Erasing the last copy of the history

Seed 607 timed out while it waited for the dealings of a monthly key. It lost all seven disks and restored one bank's ledger store, from which the other six installed a snapshot. It then
erased that bank before any other had downloaded the earlier blocks, so the dealings existed nowhere. No design survives that, and the readiness check of all six banks says so: "replace no other bank's disk".

The scenario had counted a bank as recovered once it voted. It now also skips an erasure that would leave no bank with the whole history. Counting every bank with a gap as faulty was the
simpler rule, but it would have skipped erasures that the system must survive.
