# An evidence bundle showed who paid whom outside its period

- **Found by:** a model testing privacy (`statement_bundle_exposes_later_payments.sh`).
- **Symptom:** with the bundle of a statement for yesterday, a script named the payer and the payee of a later payment, and the account of a later withdrawal.
- **Cause:** the bundle had five shares of each monthly tracing key, so that a verifier could decrypt the balances.
- **Fix:** the bundle has the balances, which three recipient banks or the court have signed. [The design](../../statement-accounting.md#a-bundle-without-keys) has the rejected options. What banks learn is [still open](../open/banks-learn-tracing-keys-of-whole-months.md).
- **Cost:** one more request to three custodians for each 1,024 balances. If fewer than three recipients answer within 5 s, the bundle calls its balances unconfirmed, until a later download reaches three. Files have version 2. Bundles that 0.4.0 wrote keep their keys.
- **Test:** `verify_against_model` in the custodian's tests refuses every valid share of a monthly key, for a bank and for a court.
