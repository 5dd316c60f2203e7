# Banks learn the tracing keys of whole months

- **Found by:** a model testing privacy.
- **Symptom:** after a statement or a balance order, a single bank finds the accounts' operations outside the period, also later ones of the current month. It sees their withdrawals, and each payment between two traced accounts. A court that opens a sealed bundle has the keys too.
- **Cause:** the circuit derives all tags and position pads of a month from one key, and each custodian needs that key to check what it decrypts.
- **Done:** a hold releases no key, and no evidence bundle has one.
- **Why it stays:** [the design](../../statement-accounting.md#why-banks-still-get-the-keys) lists the options. Each needs a new circuit or a computation of Poseidon among the banks.
- **Test:** `known_issue_tracing_key_finds_operations_outside_the_period`.
