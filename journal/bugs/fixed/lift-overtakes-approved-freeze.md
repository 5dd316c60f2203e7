# A lift could commit before an approved freeze of the same account

Status: fixed

**Found.** A model reading the console found that each approved order is submitted by its own job, so a small lift could reach the
ledger before a large freeze of the same account. After a first fix, a faulty bank or one that lacked approvals could still do that.

**Cause.** The ledger orders only what has reached it, and banks signed a lift whatever freezes were waiting.

**Fix.** A request signs its lifts last. A console signs or submits a lift only when the ledger has accepted every approved freeze
that shares an account with it. Before it signs, it reads the other banks' feeds to their ends, and counts a bank that it cannot read
as an approver of every order on which fewer than five banks have decided. [Earlier rules](lift-signed-without-all-approvals-before-rule-version-3.md) skip that read.

A first version had no such limit. A model testing it found that two stopped consoles then stalled a lift behind a freeze with three approvals and
two rejections. Nobody can tell those consoles from two that have approved and reached no other, so there the lift went first, [until that was undone](lift-overtakes-freeze-of-isolated-banks.md).

Otherwise no honest bank signs a lift between a freeze's fifth approval and its acceptance. If a lift still commits first, its honest
approvals all precede the freeze's fifth, and a faulty bank could have added its own at that time too. The lift was then approved first.

The ledger alone cannot do this. The former test gave it a lift and, 30 s later, a freeze, each with five signatures. That input is
the same if the banks approved the lift first, and then the lift must apply. A delay for every lift would only move the limit.

**Cost.** A checker's approval of a lift takes a request to each console, and waits up to 3 s for one that hangs. It fails after 30 s
while such a freeze waits for capacity, or would have five approvals with those of the unreachable consoles and is undecided.

**Tests** (tests/console/order_decisions.rs). `submits_a_lift_after_a_freeze_that_was_approved_with_it`,
`commits_a_lift_without_two_consoles_once_five_banks_have_decided_on_a_freeze`,
`signs_no_lift_before_the_ledger_has_an_approved_freeze` and `signs_no_lift_while_an_unreachable_bank_may_have_approved_a_freeze`.
