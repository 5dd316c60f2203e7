# An order never reached a bank after its proposer replaced its keys

Status: fixed

A model testing key replacements started a bank after the proposer of a pending order had replaced its console and approval keys.
The bank discarded the order, and logged three honest banks as senders of an invalid one.

A proposal under a former console key counted only with the proposer's valid approval. Three approvals now confirm it too, because
one of them is an honest bank's, which checked the signature in time. With fewer, the download ends without blame, and each
further approval starts it again. The proposer is asked to approve again.

Test: `asks_again_for_an_approval_under_a_replaced_key` (tests/console/order_decisions.rs).
