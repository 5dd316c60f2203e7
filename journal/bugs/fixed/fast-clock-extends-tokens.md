# A token that a fast clock issued lasted longer

Status: fixed

**Found.** A model reading the console.

**Cause.** A token, session or invitation ends at the machine's time plus its lifetime, so a correction of the clock added the error
to it. Issuing one also deleted the tokens that had expired only by that clock.

**Fix.** Within seconds, the console moves back the times of each token that are over a minute ahead of a current, advancing ledger. That
covers `officer provision` too, which reads no ledger. Expired tokens are deleted by block time. An error that lasts only while the console or the
ledger is stopped is corrected by as much as remains of it.

**Test.** `shortens_tokens_that_a_fast_clock_has_issued` (tests/console/restore/access.rs).
