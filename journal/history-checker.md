# The history checker

## Problem

A fault test that only counts certificates misses forks, lost payments and payments after a cutoff. The check must use
nothing but the clients' records and the banks' ledgers, must not repeat a mistake of the execution rules, and must
handle ten million payments on seven banks.

## Options

| Option | Outcome |
|---|---|
| Search for a linearization of the history | Not needed. Each certificate names its sequence number, so the order is given and only has to be checked. Real-time order takes one sort |
| Replay the ledger through the banks' executor | `septet audit ledger` does this. It finds corruption, but agrees with every bug of the executor |
| Load all ledgers, then compare | 7 x 10 million x 900 bytes is 63 GB |
| Compare the banks' Merkle roots only | Cheap, but a bank that signs the right root and has lost the operations would pass |
| Stream 4,096 rows at a time from every bank through small independent models | Chosen |

The models are a map of nullifiers, the active freezes, a Merkle frontier and the real wallets' balances. The checker
recomputes the ledger root and compares it with every checkpoint that any client verified, so a certificate from a fork
is caught even if all banks later agree on another ledger. The next pages download while one is checked.

## What it took to make the rules exact

- **Senders.** Banks cannot see who pays, so only the client's record can tie a ledger entry to a frozen account. The
  simulator could prove that a frozen account is not frozen, which would frame the banks. A simulated wallet therefore
  downloads the freeze list, checks it against a certified root, and uses only roots under which its statement is true.
- **Rejections are answers too.** `spent_nullifier` for a payment that is itself in the ledger would make a wallet pay
  twice, so each rejection by an honest bank must be justified by the final ledger.
- **The quorum has three values.** `stall` needs five honest banks that surely reach each other, and
  `commit_without_quorum` needs the certainty that no five are connected. While a signal is being sent, after a wipe, or
  with a bank that could relay between two groups, neither holds, and neither rule applies.
- **Silence is not a bad share.** A bank that was killed or cut off may never send its corrupt chunk, so the checker
  demands blame only when no other fault has been injected.
- **A wallet's error is a finding.** At first it ended the run, which would have discarded the history of a long test. It
  is now a violation beside the others.
- **One false alarm.** A 15-minute run on a reused ledger reported two `wrong_rejection`s. Both were `stale_freeze_root`
  answers, and an earlier run had frozen ten wallets; the rule knew only the freezes of its own run. It now takes them from
  the ledger, which is also stricter: a freeze that was ordered but never committed no longer justifies that answer.

A deadline missed through overload is not a violation, because refusing excess load is correct. The cluster tests assert
separately that every valid payment is certified.

## Where it could not fail

A [30-minute run](fault-check.md) left 2,840 valid payments unacknowledged, and the checker reported no violation. A
second model then read it for rules that could not fail.

| Gap | Change |
|---|---|
| Every `unknown_anchor` was accepted | `stale_answer`. Refusing all of them would be wrong, since a bank may lag. But a bank that has returned a certificate from the anchor's block cannot lag behind it |
| No rule required a valid payment to complete | `unsettled_payment`. Only a lost conflict, overload or the lack of a quorum justifies it |
| With `--network`, five rules were skipped | `septet-bench check`, with a saved history and a fault log |
| The stall timeout was the payment deadline: 180 s in a run with a fault every 15 s | `check` uses 10 s, and a stall spans adjacent periods with a quorum |
| A bank with bad shares was exempt from all rules, and its ledger was not read | Its validator, worker and console count as honest |

The fault log lists periods, not events. An outside tool takes up to a second to apply a fault, and a gap between
periods states that uncertainty directly. `covered_fraction` shows how much the gaps exempt. The check is a separate
command because the log is complete only after the run. Saving the history costs 1.0 GB for 2.7 million payments, and
reading seven ledgers again took 171 s.

## A collapse that passed as overload

A [retry storm](admission-control.md) made 122,898 of 320,171 payments miss their deadline without a violation. There
were two causes. Each `overloaded` answer restarted the interval of `unsettled_payment`. That interval also had to last
for the stall timeout, 30 s in `run`, so with the usual 10 s deadline the rule could not fire at all.

| Option | Outcome |
|---|---|
| Flag goodput far below a rate that the run sustained earlier | Not built. Queues hide a load above capacity for seconds, and the history does not show a slow disk or a busy host, so the rule would need tuned thresholds and still give false alarms |
| Accept overload only if the workload declares it | Not built. Capacity depends on the machine, so every existing workload would become a speed target |
| Accept no overload if the workload declares `is_within_capacity` | Chosen. It needs no threshold: a payment that had a quorum from its arrival to its deadline must have a certificate |

A workload without the key still cannot show a collapse. As a control, real banks got a 500 ms deadline at 150 ms round
trips. The run failed with the key and passed without it. The original collapse was not run again.

## Evidence that it can fail

`checker/tests.rs` builds one correct run and seeds a violation of each rule. Each case asserts the exact list of broken
rules, so a rule that fires too often fails too.

As a control, a recorded 30-minute run without violations was checked against its fault log shifted by 12 s. That gave
two `stall`s and 158,836 `commit_without_quorum`s.

## A record at the full rate

A model extended `tools/history-check` with a schedule of 26 faults, and it ran on `0ec724e` for 22 minutes on 22 cores: 3,000 payments/s with three peaks of 8,000, ten real wallets, a shop, deposits, payouts and 132 orders.
The base state had 250,000 wallets, and the background load made no reads. The faults were power loss at one, two and all banks, pauses, one-way partitions, slow and full disks, erased and restored disks,
wrong clocks, failing archives, two Byzantine banks, and changes of rules and keys. They did not overlap.

Of 4,600,835 payments, one missed its deadline. No money was lost or doubled, and 78 of 79 rules held. The other found [reads that timed out](bugs/fixed/reads-time-out-after-power-loss.md) despite a quorum.
