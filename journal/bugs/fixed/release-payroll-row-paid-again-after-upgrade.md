# A row that 0.1.0 had paid was paid again with a new request

Status: fixed

**Found** by a model testing the upgrade. The batch ran again after the upgrade, with the same `--id` and a replaced request.

**Cause.** Version 0.1.0 identified such a row by its request alone, so neither the file nor the ledger has its name.

**Fix.** A row fails with `possible_duplicate` if the latest payment with its terms [may be of that version](payments-of-earlier-versions-lack-names.md).
Cost: the first regular payroll after the upgrade needs `--confirm-new`.

**Test.** `check_wallets` of the upgrade test.
