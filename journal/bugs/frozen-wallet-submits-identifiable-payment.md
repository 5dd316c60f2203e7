# A frozen wallet kept submitting its pending payment

Status: fixed for later submissions and later payments, and open for the one attempt that a freeze overtakes

A model testing privacy froze an account whose withdrawal was pending. Each `sync` submitted it again. Any other wallet proves again after `stale_freeze_root`, so a payment that is only repeated belongs
to a newly frozen account, and those are public.

Before any repeated submission the wallet now reads the freeze list, in another session. If it is frozen, it only looks up whether the payment has committed or expired. That costs a session and a delay for each
resubmission. `submits_nothing_while_frozen` shows it.

After an unfreeze, the next payment of those notes had the attempt's nullifiers, and so was attributed too. The wallet now records the notes of every attempt that expires or that another
copy supersedes, and merges them before they pay anyone. Banks recognize only that merge. It costs one payment, and cannot pay twice, because the attempt can no longer
commit. `merges_the_notes_of_an_expired_attempt_before_paying_with_them` shows it. The ledger has no trace of an attempt, so a wallet that is restored in between omits the merge.

## What stays open

A freeze can commit between a payment's context and its arrival. No wallet can hide that attempt:

- It cannot know of the freeze before it submits, because pending orders are secret.
- Banks must see a nullifier before they order it, and P2 forbids that this one commits during the freeze. Those of other wallets commit within seconds.
- A decoy would have to be a valid attempt whose notes its wallet then leaves unspent for as long as a freeze lasts.

If the same payment is completed after an unfreeze, banks recognize it. Within the anchor's lifetime it must keep its notes, or it could be paid twice. A merge that superseded it
would not help a withdrawal, whose amount and paying bank are public, or the payment of a request, 13 bytes of whose tag are fixed. It would help a payment to a bare address
whose freeze ends within the hour. We did not build that, because it needs two pending payments with the same notes.
`known_issue_exposed_nullifier_is_not_paid_after_an_unfreeze` shows it.
