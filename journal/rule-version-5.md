# Rule version 5: releases wait for every queued restriction

## Problem

Freezes and urgent holds share one queue, and routine holds have another. "A release must not overtake a restriction" was written for single pairs of
kinds, and no pair had the second queue. When a court replaced a freeze by a routine hold, the unfreeze committed while the accepted hold waited for up to
ten minutes, and the debtor paid its whole balance away. A lift passed the hold that renewed it in the same way.

Separately, the freeze interval grew to 24 s during a run of freezes, and a target could pay for that long.

## The rules

`OrderKind::get_account_effect` classifies every kind of order in one exhaustive match, which the consoles use too. Freezes, holds and seizures restrict, and
unfreezes and lifts release. From version 5:

1. A release that names an account of a queued routine hold joins the routine queue. The accounts of an unfreeze are those of its active or queued freeze.
2. When that queue is due, a release moves to the freeze queue if that restricts one of its accounts. Otherwise it is sequenced in its turn.
3. A seizure's row is refused as `stale_version` if either queue has a lift of its hold, or a hold of its account with a lower priority number, as it would be after that order.
4. The freeze interval is always `freeze_interval_ms`.

## Argument

**No release passes an earlier restriction.** Let the ledger accept restriction `R` before release `L`, with a common account. If `R` is sequenced when `L` arrives, there is nothing
to show. A seizure is never queued, so `R` is otherwise in one of the two queues, and a restriction never changes its queue.

- `R` is in the routine queue. Then `L` joins it behind `R` (rule 1). The queue is drained whole and in order of arrival, and `R` is sequenced in its turn.
- `R` is in the freeze queue, and `L` does not join the routine queue. Then `L` joins the freeze queue behind `R`, as under version 4.
- `R` is in the freeze queue, and `L` joins the routine queue. When that is drained, `R` is either sequenced, or still queued, and then `L` moves behind it (rule 2).

**No seizure takes what an earlier order would have kept from it.** What a hold has caught depends on its own amount and on the holds that rank before it. A queued order can lower it only by lifting that hold, or by adding one
of a better rank. A queued hold gets a later cutoff than every active one, so it ranks better only with a lower priority number. Rule 3 refuses exactly these rows, also if the ledger will refuse the queued row. It reads only the state before the seizure.

**A queued order still cannot fail.** A lift's rows can be refused, as before, but the order gets its entry. An unfreeze needs its freeze to be active at its turn. That
freeze is active or queued at its arrival. If it is queued, it restricts the unfreeze's own accounts, so the cases above put it first. No other unfreeze can lift it
meanwhile, because `lifted_in_queue` has its id from the arrival until `lift_freeze`, whichever queue the unfreeze is in. A release reserves no capacity of the freeze list.

**Every wait is bounded.** A release joins the routine queue only while that has a hold, so within a hold interval, which later arrivals do not extend. It then moves at most once.
It waits at most one hold interval and one freeze interval. No restriction waits for a release, and releases discard no roots, so wallets see no further invalidation.

**The queue stays bounded.** Lifts have 200,000 rows of their own (`hold_queue_full`), so they displace no hold. The queue has at most one unfreeze for each freeze. The test for a common account uses a set of
the queued accounts, so it costs the release's accounts times a logarithm. The set and the count of the lifts' rows are derived when a state is decoded. Rule 3 reads the queued lifts and holds once for each accepted seizure.

**History replays unchanged.** Rules 1 and 3 and the end of `queued_hold` for lifts test the version. Without rule 1 the routine queue has no release, so rule 2 does nothing. `lifted_in_queue` was cleared when the
freeze queue was drained, and now each unfreeze removes its own id. Every drained unfreeze is applied in the same step, so the state after that step is equal, also for version 1's unfreeze of an
unfreeze. The encoding of the state is unchanged.

**Activation needs no empty queue.** Holds that version 4 has queued are in the set, so they delay the releases of the first block of version 5. That block ends by restoring the
interval and forgetting the run, and an overdue freeze queue is sequenced in the next one. A release that version 4 has put into the freeze queue keeps its place, and can pass a routine hold. Under version 4, consoles therefore sign
and submit no release until such a hold is committed.

**What the rule does not order.** A later freeze or hold can pass a queued release, which only blocks more. So can the seizure of another hold of the account, whose amount was checked while the lifted hold still ranked. Two releases can swap, which releases the same total unless they exceed their hold together. An expiry
is part of the earlier hold's order, so it does not wait for a renewal: a renewal within the last ten minutes must be urgent.

## Options

| Option | Result |
|---|---|
| Reject the release with `queued_hold`, and let the consoles submit it again | The fewest lines, and the first plan. But the release could expire or lose an approval while it waits, further holds could starve it, and a faulty bank could repeat a small rejected unfreeze whose check reads 100,000 accounts |
| Sequence the routine queue early when a release meets it | The release waits for seconds, but each one can invalidate all proofs, which the hold interval exists to prevent |
| Sequence at once a routine hold whose accounts are all frozen | Covers one pair of kinds, and not the renewal of a hold |
| **Queue the release behind the hold** | Chosen |

**Cost.** A release waits for up to ten minutes if one of its accounts has a queued routine hold, and so do all other rows of its order.

**A review** by another model found two faults in the first version, whose argument said that any later restriction "only blocks more". A seizure is irreversible, and it passed a queued lift of its own hold, which rule 3 now prevents.
Rejecting the whole seizure until the lift is sequenced would refuse the same row, and delay up to 30,000 others. And lifts shared the holds' limit, so they could delay a hold by a whole interval.
A second review found that a seizure [also passed a queued hold of a better priority](bugs/fixed/seizure-passes-queued-hold.md).

## The freeze interval

[The growth](freeze-spacing.md) let a wallet that needs 10 s to prove pay during a run of freezes, and let the target of a late freeze pay for up to 24 s. [No rule avoids both](bugs/open/queued-freeze-lets-accounts-pay.md).
A late payment can be repeated, and escaped money cannot be recovered. Each freeze needs three honest approvals, so a run is finite. Version 5 therefore keeps 3 s: a queued freeze or urgent hold is
sequenced by the first block that is at least 3 s after the last invalidation.

**Cost.** While freezes of new accounts follow each other within 3 s, a wallet that needs over 3 s to prove completes no payment, and one that needs over 1.5 s can fail to. Before, that began at 12 s.
`starves_no_payer_during_thousands_of_freezes` is unchanged and passed, on a heavily loaded machine, with all 756 payments acknowledged. A real wallet that is too slow now passes it only if the 2,000 freezes end before its timeout.

## Tests

`releases.rs` in septet-ledger has the directed cases, the activation with both queues in use, and a seeded model. That compares the ledger with executing each order at its arrival, and checks the order of every
pair. Three of its tests failed without the rules. `keeps_an_unfreeze_behind_a_routine_hold_through_a_power_loss_and_a_lost_disk` runs the queue in the simulation, whose random seeds queue no routine hold.

**The last rule,** that a seizure waits for a queued hold of better priority, was read by a third model. It applies only from version 5, uses ordered collections alone, and refuses no seizure of equal priority, whose hold ranks first.

**Seeds.** On that code, 1,999 of the seeds 0 to 1,999 passed. Seeds 77 and 85 first failed because the machine could start no more threads, and passed when repeated. Seed 617 shows [a false blame](bugs/open/former-epoch-chunk-is-blamed.md)
in the validator's state transfer, which this version does not change.
