# Review of holds, seizures and statements

This is a model's review of [holds](holds.md), [statements](statements.md) and the console's approval of seizures. It assumed two faulty banks, a lying proposer and a modified wallet.
It read execution, the tracer, the custodian and the console. It took the circuits' statements as specified, and did not read their constraints.

## A seizure could create money after a restart

A restart can lose the payment that approvers have counted, and keep or repeat the hold's version. The seizure's five signatures then stayed valid.

| Option | Fault |
|---|---|
| A console checks again before it submits | A faulty bank submits the order itself. This check existed, and is removed. |
| A restart voids all earlier approvals | Execution does not know of restarts, and replay would have to. |
| The order names its inquiry's block time | A faulty leader can give a new block the height and millisecond of a lost one. |
| Every inquiry gives its accounts a new version, derived from the history | A balance order would void all seizures under review, and rewrite up to 100,000 records. |
| **The order names its inquiry with a hash of the history** | Chosen. The state grows by 40 bytes for each hold or balance order. |

Everything that an approver uses follows from the ledger up to the inquiry: the sum, the holds of the version in force, and `seized` at that entry or a larger earlier value. An approver checks that its ledger has the named
inquiry, and ignores later ones. Execution checks the same hash, so the argument for one history applies. A seizure survives a restart that keeps its inquiry.

`rejects_a_seizure_whose_inquiry_a_restart_has_lost` commits one inquiry at the same sequence number and time on two branches. It fails without the rule.

## An account could prevent its own statement

The limit of 500,000 operations also counted those in the month after the period. Empty operations in that month thus failed every statement of the period, however short, and so did the traffic of a large shop.
Only operations within the period now fail a statement, and the search for late notes is truncated. A modified wallet gains nothing by that, since it can already absorb a note later or never.

A statement at first said only that this truncation exists. The attested trace now has each affected account's first unread operation, which costs one more read for each truncated chain. A complete search was rejected, because
an account could then make every custodian read a month of empty operations. `traces_the_first_operation_that_a_truncated_search_has_not_read` lowers the limit, and no test has a ledger of the full size.

## A future period disclosed today's balances

Only the proposer's console refused a period that starts in the future. With five approvals of such an order, custodians released the tracing keys of the current month and the balances at the order.
Such an order now has no traced month.

## A custodian attested an incomplete trace

A custodian took the traced months from its cached key state. If that lacked a month of the order, it attested a trace without that month's operations. With three such custodians, a faulty recipient could
have built a valid bundle that omits payments. A custodian now compares the months with its validator's current schedule before it traces.

## Attacks that failed

| Attack | Why it fails |
|---|---|
| Several rows or holds of one account | An approver uses one inquiry for all of an account's rows, the caught amounts total at most the headroom, and an order names each hold once. |
| Several orders for one version | The first applied row changes the version, and versions come from one counter. |
| A burn, lift or expiry between inquiry and seizure | A later burn selects `seized_at_version`. The others change the version. |
| Paying under an older root | Each applied hold on an account that is not frozen discards the roots. A frozen account is frozen under all accepted roots, and gets its floor when it is unfrozen. |
| Counting money twice across subaccounts | The sum has one last state for each subaccount, all before one entry, and no notes. |
| A late monthly key | The console reads the schedule after the order's proof, so it has every month of an earlier operation. |
| Submitting an `Effect` | Every path rejects it, and the rejection is not recorded. |
| Overflow and iteration order | Floors and a seizure's total are checked, totals have 128 bits, and all iterated maps are ordered. |
| A share for a chosen point, account or month | A request names only a chunk. The custodian derives its points, and accepts a tracing key only with five valid proofs under that month's key. |

## What remains

- An account can force a court to split a period, by making 500,000 operations within it.
- A wallet that finds a collision of 127 bits between one of its future tags and one of its nullifiers, at about 2⁶⁴ hashes, can stall its statement or hide a subaccount's balance. That only lowers a seizure.

## Changed tests

The fuzz check of consensus records had stopped comparing any input with its encoding, to accept a consent of 0.3.0. It now exempts only inputs that can have such a consent.
The simulations' final check is stricter than before: it reads the effects of the last order, replaces the ban on burns with their accounting, and treats a hold like a freeze.
