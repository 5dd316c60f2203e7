# Below rule version 3, a console submitted a lift while a freeze was queued

Status: fixed

A model testing an upgrade saw a lift commit before a queued freeze of the same account, which paid in between. The console took
a queued freeze as safe, but only rule version 3 makes a lift wait for it.

Under earlier versions the console now waits for the freeze's commit, which delays the lift by the freeze's time in the queue.
The operator guide's example activates version 3.

Test: `submits_a_lift_after_a_queued_freeze` (tests/console/order_decisions.rs).
