# A court cannot find a payment that its payee has not absorbed

- **Found by:** models reading the known issues and testing statements.
- **Symptom:** a hold blocks such a payment but does not catch it, and the payee's statement lacks it. That includes a payment that the account made to itself before the hold, and in a statement one that was absorbed after the traced months. A debtor that makes over 500,000 operations under a hold, or whose group has that many transfers, also hides what it moves into notes meanwhile.
- **Cause:** a note has no tag of its recipient. Only its escrow names that, and only the absorbing operation leads to it.
- **Done:** deposits, proceeds, payments among a statement's accounts and transfers under a hold count without an absorption. A frozen wallet absorbs, once any payment that the freeze interrupted has expired. Every affected figure is shown as a lower bound.
- **Why it stays:** finding the note takes a circuit that tags it, or the decryption of every escrow of the period, which P3 forbids. Before a hold, a payment to the account itself looks like any other, so a balance order would disclose all the account's payments to all banks. Tracing up to the order would find every absorbed payment, but would give all banks [the keys](banks-learn-tracing-keys-of-whole-months.md) of every month since the period.
- **Test:** `known_issue_unabsorbed_payment_escapes_a_seizure`.
