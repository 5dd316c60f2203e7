# A returning console submitted a lift before it had downloaded an approved freeze

Status: fixed

A model testing court orders let a console return over slow links while a lift waited for a deferred freeze. The console downloaded the
small lift first and submitted it, because its check read only downloaded orders. The account paid.

A console now submits no lift while it is downloading an order with three or more approvals. Any two sets of five approvers share three
banks, so a freeze that was approved before the lift has reached that count, and two faulty banks cannot reach it. The cost: an
unrelated download delays a lift at that console. The check of downloaded freezes still needs five stored approvals, so by reading it
can miss a freeze whose fifth approval is in a feed that the console has not read yet. That was [fixed later](returning-console-submits-lift-before-reading-feeds.md).

Test: `submits_no_lift_while_an_approved_order_is_not_downloaded` (tests/console/order_decisions.rs).
