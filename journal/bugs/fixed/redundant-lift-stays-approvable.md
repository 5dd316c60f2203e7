# A redundant lift stayed approvable

Status: fixed

A model testing the pages entered two lifts of one freeze. After the first committed, the second asked for four more approvals,
and then failed. Consoles now end it at that commit, and name the order that lifted the freeze. The same model misread "2 payments
of 500.00 EUR", which was their sum; the sentence now says so.

Test: `test_freeze_in_bulk_and_lift` (tests/browser). No test covers the sentence.
