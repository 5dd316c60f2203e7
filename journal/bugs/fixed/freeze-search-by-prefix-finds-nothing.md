# The freeze search found nothing for the start of an account id

Status: fixed

A model testing the commands searched the active freezes for the 12 digits that a wallet prints. The empty answer meant that the
account was free.

Short hexadecimal text counted as a case number. If it matches no case or order id, the search now fails and asks for the whole
id.

Test: `submits_a_lift_after_a_freeze_that_was_approved_with_it` (tests/console/order_decisions.rs).
