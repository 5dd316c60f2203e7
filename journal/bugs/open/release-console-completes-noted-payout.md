# A console of 0.2.0 completes a payout that its standby has settled

Status: open

**Found.** A model that fixed [the transfers of old consoles](../fixed/release-console-transfers-under-rule-version-3.md) noted it. A payout is interrupted at a console of 0.2.0, which then sees its note on the ledger.
A checker settles it as not sent at a standby, and is told to pay. `complete-payout` at the old console tells a maker to pay too.

**Cause.** That release takes any note for its own, including a standby's while its own is pending, and looks for no settlement. From rule version 3 it
[takes no new claim](../fixed/release-worker-admits-release-console.md), which limits this to the payouts and requests that it had stored before.

**No fix is possible in this version.** The old console decides from its database alone, and succeeds even while its validator and workers are stopped, so there is no request to refuse.
The standby cannot tell a paused console from a lost one. If it refused to settle, no payout of a lost console of 0.2.0 could ever be paid.

Since 0.4.0, banks refuse that release at the handshake. It serves no request until it has read the ledger at its start, so only a process
that has run, or been paused, ever since the upgrade is affected.

**Workaround.** End every process of 0.2.0 at the upgrade, also those in paused machines.

**Test.** `known_issue_settles_no_payout_that_a_paused_console_of_release_0_2_0_can_complete`. It runs no program of 0.2.0, and evaluates that release's condition on the first console's database.
