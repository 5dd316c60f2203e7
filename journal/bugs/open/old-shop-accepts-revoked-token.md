# An old copy of a shop accepts a revoked token

Status: fixed for a confirmed deletion once the copy has read the ledger, and open in two cases

**Found** by a model reading the journal. A model that tested with faults then saw it once.

**Symptom.** A token was deleted during an outage of all banks, the shop returned to an old copy 4 s later, and the token worked from then on, also for refunds.

**Cause.** `DELETE` succeeded when the revocation was in `shop.sqlite`, before the ledger had its marker.

**Fix.** `DELETE` succeeds only when the ledger has the marker. The token stops working at once, and after 20 s the call answers `unavailable` and can be repeated. Two cases remain:

- Until its first sync, an old copy accepts a revoked token for calls that move no money. Without the ledger, a copy that was put back in place is identical to a shop that has crashed, and that one must sell without the banks. Either both accept the token or neither does.
- The main token is replaced by deleting a file, so there is no answer to withhold. The backup directory has the new token before the server takes a call, but an older copy needs the marker, which a frozen account cannot write. Refusing the new token until then would stop all sales during a freeze or an outage.

**Test.** `confirms_a_deletion_only_when_the_ledger_has_it` failed before the fix. `known_issue_old_copy_refuses_a_deleted_token_without_the_banks` shows the first remainder.
