# An old copy called an imported receipt new

Status: fixed

**Found** by a model reading `wallet receive`. An old copy printed `Received.` for a receipt that the newer copy had imported. The balance was right.

**Cause.** The command consulted the history before its merge revealed the newer copy.

**Fix.** It syncs without a scan first, and the receipt counts as already received if that sync restores its payment. The payment of a request counts only once [it is reported or merged](receive-calls-first-import-a-repeat.md).

**Cost.** One sync for each new receipt. Only an import that the newer copy has merged or recorded is on the ledger, and can be recognized.

**Test.** `recognizes_a_receipt_that_a_newer_copy_has_imported` (tests/wallet/commands.rs).
