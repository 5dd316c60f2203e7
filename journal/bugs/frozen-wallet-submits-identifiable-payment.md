# A frozen wallet kept submitting its pending payment

Status: fixed for a payment that no bank has seen, and open for one that banks received

A model testing privacy froze an account whose withdrawal was pending. Each `sync` submitted it again. Any other wallet proves again after `stale_freeze_root`, so a payment that is only repeated belongs
to a newly frozen account, and those are public.

Before any repeated submission the wallet now reads the freeze list, in another session. If it is frozen, it only looks up whether the payment has committed or expired. That costs a session and a delay for each
resubmission. `submits_nothing_while_frozen` shows it.

## What stays open

A freeze can commit between a payment's context and its arrival. Banks then see one rejected attempt that no new proof follows, and the same nullifier after an unfreeze. The wallet cannot avoid the first,
because a frozen account has no valid proof. It could hide the second by spending the notes in a merge first. We did not build that: all attempts at a payment must share their inputs, so the merge would
have to cancel a payment that a bank can still commit once the old freeze root returns. `known_issue_exposed_nullifier_is_not_paid_after_an_unfreeze` shows it.
