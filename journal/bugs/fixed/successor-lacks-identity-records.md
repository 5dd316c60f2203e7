# A successor has no identity records, and a backup decrypts later ones

Status: not a bug

**Found.** A model reading the journal listed both.

**Cause.** Identity records on the ledger open only under an order of five banks, or with the registering console's secret.

**Decision.** Both follow from the design. A successor that could read the records without an order would break the promise that
nothing is decrypted without one; it can use an identify order. A backup can recover later registrations only if it can decrypt
them, and a new result key ends that.

**Test.** `renews_identity_secret_and_recovers_with_former_one`.
