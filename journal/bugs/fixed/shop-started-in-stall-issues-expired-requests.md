# A shop that started in a stall issued expired requests

Status: fixed

**Found** by a model testing the shop. A request for 60 s had expired 5 s before it was issued.

**Cause.** The first checkpoint's time counted as the present, however old it was.

**Fix.** The shop estimates the ledger's time, and is ready, only after it has seen that time advance. Its first requests also
wait for a payment to commit.

**Test.** `issues_only_requests_that_the_ledger_records`.
