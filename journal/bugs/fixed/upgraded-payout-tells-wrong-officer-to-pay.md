# After an upgrade, the wrong officer was told to pay

Status: fixed

**Found.** A model testing the console let a checker complete a maker's interrupted payout under 0.2.0. After the upgrade, the
maker repeated the request and was told to send the money too.

**Cause.** Released databases do not store who was told to pay. The console substituted the checker or the maker, and repeated the
instruction to that officer. That included a checker whose finding was `sent`.

**Fix.** Without a stored payer, the refusal names no officer and refers to the audit log and the bank's accounts. A confirmation
that was lost before the upgrade is therefore not repeated.

**Test.** `completes_each_interrupted_payout_once`.
