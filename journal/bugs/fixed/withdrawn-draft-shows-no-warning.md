# A withdrawn draft looked final while its revocation was pending

Status: fixed

**Found.** A model testing the console withdrew a restored draft while the bank's worker was down. The request failed with `unavailable`, but the order's page and `order show` then said only `withdrawn`.

**Cause.** Both warned of a missing revocation only if the order had an approval. A draft that another console may have published has none, nor has an order whose only approval is void.

**Fix.** The review has `needs_revocation`, which holds for every withdrawn order that has not expired, except a draft with a `discard_draft` entry. The page and the command use it.

**Test.** `warns_of_a_withdrawn_draft_until_the_ledger_has_its_revocation` (tests/console/order_decisions.rs).
