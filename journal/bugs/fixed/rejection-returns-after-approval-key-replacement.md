# A bank shows its rejection again after it replaces its approval key

Status: not a bug

A model testing key replacements had a bank reject an order, approve it and replace its approval key. Every console then showed the rejection again, as the officer guide states.

The replacement voids the approval, so the rejection is the bank's last valid statement. It is also all that a console can verify which was down until after the replacement.
[Removing it with the approval](restore-revives-review-under-void-approval.md) was a bug, because it can be the newer statement. A rejection blocks nothing: the order returns
to the bank's checkers, and their approval replaces it at every bank.

Test: `agrees_on_the_rejection_before_a_void_approval_until_its_renewal` (tests/console/order_decisions.rs).
