# A wallet forgot its former hosts without a last read

Status: fixed

Found by a model testing changes of the directory. A payee that synced four days after a change never got a payment that was delivered to its former hosts.

**Cause.** A timer deleted the record of a former host three days after the wallet had seen the change, read or not.

**Fix.** A former host ends only with a complete and acknowledged read that began over three days after the resolution, by the ledger's time. [The design](../../mailbox-coverage.md) has the rule.

**Cost.** One more read of each former host.

**Tests.** `finds_every_payment_without_a_gap_through_changes_of_the_directory`, which replaces the case `former_host_is_forgotten_without_last_read.sh`.
