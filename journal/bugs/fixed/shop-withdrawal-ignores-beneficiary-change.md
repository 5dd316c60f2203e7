# A shop paid its previous beneficiary

Status: fixed

**Found** by a model testing the shop. A pending withdrawal went to the old IBAN after a restart with a new one, and a repeated
`PUT` got `id_conflict`.

**Cause.** The option was stored as if it were one of the caller's terms.

**Fix.** A repetition compares only the amount. A withdrawal that has no proof yet fails with `beneficiary_changed`.

**Test.** `withdraws_only_to_the_present_beneficiary`.
