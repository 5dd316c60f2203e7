# A frozen wallet kept submitting its pending payment

Status: fixed for later submissions, payments and withdrawals, and open for the attempt that a freeze overtakes

A model testing privacy froze an account whose withdrawal was pending. Each `sync` submitted it again. Any other wallet proves again after `stale_freeze_root`, so a payment that is only repeated belongs
to a newly frozen account, and those are public.

Before any repeated submission the wallet now reads the freeze list, in another session. If it is frozen, it only looks up whether the payment has committed or expired. That costs a session and a delay for each
resubmission. `submits_nothing_while_frozen_and_reports_a_later_commit` shows it.

After an unfreeze, the next payment of those notes had the attempt's nullifiers, and so was attributed too. The wallet now records the notes of every attempt that expires or that another
copy supersedes, and merges them before they pay anyone. Banks recognize only that merge. It costs one payment, and cannot pay twice, because the attempt can no longer
commit. `reports_an_expiry_while_frozen_and_pays_without_the_exposed_nullifiers` shows it. The ledger has no trace of an attempt, so a wallet that is restored in between omits the merge.

A model reading that fix noted that the merge then directly precedes the next payment, however late that is. A delay hides a payment among 13,500, but a withdrawal only among the withdrawals at its paying bank.
`sync` now makes the merge as soon as the account is not frozen. Banks learn within 4.5 s when that sync was, as they can [by deposits](../../../docs/wallet.md#what-banks-learn).
`consumes_the_state_of_an_expired_attempt_in_the_sync_that_reports_it` shows it.

A withdrawal that was the first command after the unfreeze still followed the merge within seconds. It would have to wait for 10,000 others at its bank: 39 minutes if 1% of 3,000 payments/s are withdrawals
and the banks pay equal shares, and without bound if they are fewer. The wallet now refuses withdrawals with `linkable_withdrawal` for one to four hours after the merge, unless the user gives `--allow-linking`.
The time is random, so that a program that retries does not mark its end. It applies only if the wallet saw its account frozen, or among the changes of the freeze list, while the attempt was pending, so an attempt
that expired in an outage delays nothing. Our first version missed a freeze whose unfreeze had restored the same root, because banks then send no changes, so a wallet with an expired attempt now asks for them. A wallet that is more than 8,192 changes behind misses a freeze that has already ended. `refuses_a_withdrawal_that_is_the_first_command_after_an_unfreeze` shows it.

## What stays open

A freeze can commit between a payment's context and its arrival. No wallet can hide that attempt:

- It cannot know of the freeze before it submits, because pending orders are secret.
- Banks must see a nullifier before they order it, and P2 forbids that this one commits during the freeze. Those of other wallets commit within seconds.
- A decoy would have to be a valid attempt whose notes its wallet then leaves unspent for as long as a freeze lasts.

A check of the freeze root after the proof would shorten that window by the proving time. We have not built it. It adds a request and a round trip to every payment, and the attempt's next lookup would show its nullifiers anyway,
because a wallet that has saved an attempt cannot know after a crash whether it submitted it. That lookup would have to become a private read too.

If the same payment is completed after an unfreeze, banks recognize it. Within the anchor's lifetime it must keep its notes, or it could be paid twice. A merge that superseded it
would not help a withdrawal, whose amount and paying bank are public, or the payment of a request, 13 bytes of whose tag are fixed. It would help a payment to a bare address
whose freeze ends within the hour. We did not build that, because it needs two pending payments with the same notes.
`known_issue_exposed_nullifier_is_not_paid_after_an_unfreeze` shows it.

The wallet of account states had lost one part of the fix, and missed a freeze that began and ended between two commands. An attempt now stores the version of the freeze list, and when it has expired the wallet asks the banks for the changes since.
If they no longer have all of them, it assumes a freeze. `refuses_a_withdrawal_after_an_unseen_freeze` is the test.
That version is a host's claim, so a false one can make the wallet miss a freeze that has ended, or assume one.
