# A cancelled payment can commit after a restart that lost blocks

Status: open. It cannot happen with at most two faulty banks

A wallet cancels a submitted payment by consuming its state, and reports that once five banks have certified the operation. A restart loses a certified block only if five banks have lost their disks. The state is then unspent again, and anyone
who kept the submission can send it before the wallet next runs. The wallet cannot prevent that, because its only means is the operation that was lost. Waiting an hour for the anchor to expire would avoid it, at the price of an hour for every cancellation.

Within the fault bound there is nothing to fix: at least three honest banks have the certified cancellation on their disks, and a restart keeps it. Beyond that bound no change of the wallet helps. The restarted ledger is the one on which the
cancellation never happened, the submission is valid there, and the wallet need not be running. Only an execution rule could refuse it, by ending all anchors that precede a restart. That needs a new rule version, and is not built.

At its next start the wallet consumes the state again, or records the payment in its history. `known_issue_cancellation_survives_lost_blocks` shows it.
