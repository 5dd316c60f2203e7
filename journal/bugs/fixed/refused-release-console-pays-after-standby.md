# A refused console of 0.2.0 paid a withdrawal that its standby had paid

Status: fixed

**Found.** A model testing [the refusal of old consoles](release-console-transfers-under-rule-version-3.md), which caused it.

**Cause.** The refusal left the payout's note pending at the old console. That console then took the standby's note for its own, and told its maker to pay.

**Fix.** Workers refuse only deposits. A note has the same id in both versions, so the old console's commits, and the standby sees that it is not its own.

**Cost.** None.

**Test.** The handshake [now refuses](../../current-programs-only.md) programs of that release: `refuses_an_earlier_link_version_and_logs_the_cause_once` (septet-link).
