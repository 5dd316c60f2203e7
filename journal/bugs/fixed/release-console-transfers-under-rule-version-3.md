# A console of 0.2.0 still made transfers under rule version 3

Status: fixed

**Found.** A model testing the upgrade paused a console of 0.2.0 until rule version 3 was active, and credited `СЧЕТ-1` on a standby. The resumed console credited it again.

**Cause.** From version 3, a deposit's id folds look-alike letters, and that of 0.2.0 does not. Only a validator stopped at a version that it lacks.

**Fix.** Under version 3, a worker refuses a deposit unless the request states that its caller has that version. The old console reports the operation
as stored, and after its upgrade compares it with the ledger like any other. A caller sends the old request first, because a worker of 0.2.0 knows no other.
Keeping the ids of 0.2.0 would instead have let a restored console credit a lost reference in look-alike letters.

**Related.** The validator [refuses a worker of 0.2.0](release-worker-admits-release-console.md), which lacks this check. Refusing payouts too [made one twice](refused-release-console-pays-after-standby.md).

**Cost.** One more local call and query for each deposit and payout.

**Test.** The handshake [now refuses](../../current-programs-only.md) programs of that release: `refuses_an_earlier_link_version_and_logs_the_cause_once` (septet-link).
