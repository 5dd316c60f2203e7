# A console that is behind accepts a draft lift of a lifted freeze

Status: not a bug

A model testing the console entered a lift at a console that had just resumed, although another lift had ended the freeze.

A draft has no effect, and another bank's lift can commit a moment after any check. The console fails the draft as soon as it reads that lift, with a cause that names it,
and takes no approval afterwards. The ledger refuses a second lift in any case. Waiting for a current ledger would only keep makers from entering lifts in an outage.

Test: `fails_a_draft_lift_of_a_freeze_that_was_lifted_while_its_ledger_was_behind`.
