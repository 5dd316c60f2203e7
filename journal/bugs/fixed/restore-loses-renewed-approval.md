# A restore lost an approval that was renewed under a new key

Status: fixed

A model testing court orders restored a backup that held an approval under a key since replaced. The console lost the bank's renewed
approval and accepted a rejection, while the other banks counted the approval.

A relayed approval was skipped whenever any approval of that bank was stored, and the void one was removed only afterwards.
A valid relayed approval now replaces a void one. The cost is a signature check when the two differ.

Test: `replaces_a_void_approval_with_a_relayed_one` (tests/console/order_decisions.rs).
