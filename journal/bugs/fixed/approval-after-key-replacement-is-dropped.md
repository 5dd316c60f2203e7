# An approval after a key replacement signed nothing

Status: fixed

A model testing key replacements approved an order again after its bank had replaced the approval key. The command succeeded,
signed nothing, and the freeze stayed at four approvals.

Void approvals were removed only at a count of five, and a stored approval ended `approve_order` early. Every console now removes
them when the ledger's approval keys change, after it has proved its ledger current, since a ledger that is behind lacks the keys
of valid ones. The order returns to the checker's queue. An approval also reads the keys first, and replaces its own void
signature. The cost is one query of the bank's validator for each request.

Test: `asks_again_for_an_approval_under_a_replaced_key` (tests/console/order_decisions.rs).
