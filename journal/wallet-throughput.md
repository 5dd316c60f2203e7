# The time of a payroll and of a refund

Single runs of the real commands, on 16 cores of an idle AMD EPYC (Zen 3, no IFMA), showed three gaps:

| Job | Time | Target |
|---|--:|--:|
| A payroll of 1,000 rows, killed once and repeated | 180 s | 600 s for 10,000 |
| A refund in a shop that sells 100 a second and absorbs 49, p50 and slowest | 9.4 and 17.6 s | 2 s |
| From `pay` to the exit of `request --wait` | 3.3 s | A shop takes 0.55 s |

No idle machine was available for the changes, so **all other figures here are simulated time**, from `tests/model/timing.rs` of `septet-account`. It runs the real planner with the real delays.
A read takes 60 ms and a submission 400 ms, and the prover completes 20 account proofs or 3.3 sweeps a second. The sweeps' rate is the measured one, and the proofs' rate is calculated from it.
The model omits saves, and the processor time that sweeps take from an account proof.

**A [later real run](final-measurements.md#the-last-runs) did not confirm the model.** The payroll took 160 s instead of 105, and refunds were no faster than before.

## A payroll

The first guess was a steady rate of 5.5 rows/s, and so 30 minutes for 10,000 rows. That was wrong. The model took 207 s for the measured payroll, of which only 50 s were the steady part:

| Part | Time | Cause |
|---|--:|---|
| Start | About 25 s | Six rounds halve the balances until 64 subaccounts have money |
| Steady part | 20 rows/s | The prover. The delays allow 22 rows/s: 64 subaccounts, each with 2.25 s of delay and 0.66 s of work for a row |
| End, if the rows take nearly all funds | About 130 s | Each subaccount keeps a remainder that is less than a row. The planner gathered those for one row at a time, with one operation at a time |

The remainders are now merged in pairs, concurrently. Balances that the rows do not need stay where they are: a first version lacked that check, and would have merged all 64 for two small payments.
A single payment still gathers in one subaccount, because consecutive absorptions have no delay.

| Rows | Funds equal the rows' sum: before | After | Twice those funds, before and after |
|--:|--:|--:|--:|
| 10 | 20 s | 20 s | 16 s |
| 100 | 99 s | 45 s | 29 s |
| 300 | 135 s | 65 s | 39 s |
| 1,000 | 207 s | 105 s | 74 s |
| 10,000 | 689 s | 595 s | 529 s |

Each figure is one seed. **The target thus has no margin on that processor, and needs a real run.**

The delay between two operations of a subaccount stays, and is also what 10 rows wait for. Without it, a bank would find a batch's next payment among the few hundred operations that follow one commit,
as [the observer](privacy-check.md) once did. At 3,000 payments/s, 4.5 s hold 13,500. Moves and merges have the same delay, so that they do not differ from payments.
A proof during the delay would have an old anchor, which marks the operation. Moving the exact sum of some rows to each subaccount would avoid remainders, but needs an assignment of rows that survives a kill. It was not built.

## A refund

Only subaccount 0 pays refunds. With a backlog, all 64 subaccounts had a sweep in the prover's queue, which takes 19 s at 3.3 sweeps a second, and a refund waited for that of subaccount 0.
These are 20 consecutive refunds. Each starts 1 s after the last, and so near the worst time:

| Change | One sale's amount: p50, slowest | Ten times that: p50, slowest |
|---|--:|--:|
| None | 18.8 s, 19.1 s | 18.8 s, 19.1 s |
| Subaccount 0 starts no sweep of the backlog while another subaccount has one | 0.7 s, 1.9 s | 18.7 s, 20.1 s (9 refunds) |
| In that case it also gathers from single notes and other subaccounts | 0.7 s, 1.9 s | 0.7 s, 3.0 s |

A refund takes one operation if subaccount 0 has the money, two if one note suffices, and three with a move. Cancelling the sweep of subaccount 0 was rejected: the driver would still prove it, so each refund would lengthen the queue.

## `request --wait`

The command reads its mailboxes through a relay, every 4 s unless the ledger is quiet. A long poll would end just after the payer's write, and the relay would learn both network addresses.
At 3,000 payments/s, 4 s hide the write among 12,000. The delay stays. A shop avoids it by connecting to its hosts directly, which shows them its network address.

## A ledger without the sweep circuit

During an upgrade, the account circuit precedes the sweep circuit. A shop planned sweeps anyway, whose failures held their notes and subaccounts without end, so a refund stayed `pending`.
The driver now turns sweeps off while the last fetched parameters lack that circuit, and the planner replaces the unsubmitted ones by single absorptions.
