# A payment has one lifetime

Only attempts had an expiry, so a saved payment could be made at any later time, [by any copy](bugs/fixed/old-copy-pays-expired-payment.md). The rule is now: after its lifetime, or after a reported failure, no copy makes a payment without a new command.

| Question | Decision | Why not otherwise |
|---|---|---|
| Which clock | Block time. `pay` has read a checkpoint before it saves the payment, so that costs no request | A restored machine can have the clock of its snapshot |
| How long | One anchor lifetime. A proof that starts within it can commit for one more, and the failure waits for that or consumes the state | |
| A repeated command | Renews the lifetime, under the same id, [unless it has another request](bugs/fixed/reissued-request-renews-first-request.md) | Failing the payment and starting another gave an unnamed one a new id, and `sync` then reported the first as unpaid |
| A batch | Each row's lifetime starts with its first witness. A load forgets the unstarted rows anyway | We first started all lifetimes with the command, and the model's payroll of 1,000 rows paid 714 |
| A payment of 0.4.0 | Expires with its submissions, or at once if it has none | Nothing tells its age |

## Within the lifetime

A copy that is minutes old can have a payment whose failure the live copy has reported. If the payment was submitted, that report followed the consumption of its state, which the old copy finds. Otherwise the ledger has no trace.
So every sign of another copy ends the lifetime of the saved payments, except those whose submission can still commit and those that a running command asks for. A parallel account scans before it resumes a payment, since it need not conflict with the other copy.

A crash is such a sign too. A killed command that had submitted nothing is therefore not completed by `sync`, which reports it as unpaid. The alternative was an operation on the ledger before every reported failure.
A [shop](bugs/fixed/restored-shop-pays-failed-transfer.md) pays that price, because its transfers have no lifetime and it repeats them by itself. A person's wallet does not, which leaves [a rollback of the whole file system](bugs/open/lost-copy-has-pending-payment.md) within the hour.
