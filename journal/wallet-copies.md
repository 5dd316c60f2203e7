# Copies of a wallet

Four wrong results had one cause: a copy of a wallet acted on what it knew, while another copy knew more. All counts are from the core's model, with 16 subaccounts.

## Both keys of an id

An id has a request key and a caller key, and an operation has one id nullifier. Two copies could therefore pay one name with two requests, from two subaccounts. The circuit could not change.

| Option | Why, or why not |
|---|---|
| Claim the name in one operation, and pay in the next | It doubles a payroll's operations. A claim whose payment fails must be released, which needs numbered claims |
| Consume every state at the start of each process, and again after any foreign operation | It is safe, but costs up to 64 proofs in every command |
| **Spend the name as the nullifier of the dummy note** | Chosen. The circuit leaves a dummy's blinding free, and its nullifier includes the spending key, so nobody else can spend it first |

The price is that such a payment absorbs no note. Our first plan applied that to every named payment, which would have given a person's `pay --id` a second operation after each deposit. It is needed only if the account is parallel. Before
that, every payment consumes a state of subaccount 0. A copy that is parallel has seen the operation that announced it there, and so all payments before it, and a copy that has not seen it can commit nothing.

| Payroll | Operations before | After |
|---|--:|--:|
| 1,000 uneven rows | 1,090 | 1,147 |
| 10,000 uneven rows | 10,171 | 10,218 |
| 300 equal rows that take the whole balance, with a restart from an old copy | Under 375 | 421 |

The rule replaced the scan before a process's first named payment, and the shop's exchange of the two keys in a refund. An alias spends the name too, and its command now waits for it.

## The payments of a lost copy

A pending payment is invisible, but it dies with the state that it consumes. After a sign of another copy, a wallet consumes the states that can pay. The signs are an operation that it did not make, and records that are not the file that
the last process closed, which includes a crash.

Doing that at once would make every restore download the proving key and submit up to 64 operations. The wallet waits until a result depends on it: the report of a failure, or a shop's check of a refund against its sale. A further sign during
a revocation starts no new one, so a second running copy cannot delay a failure for ever. Two shops that run at the same time need [a limit in the core](bugs/fixed/two-copies-exceed-a-refund.md) too.

## Every sync scans

A sync used to look for other copies' operations only after a sign of one, because that read 64 nullifiers. A rollback of the whole file system leaves no sign, and the balance stayed too high. Only the ledger has the missing fact, since
a write to the payer's own mailbox after each payment would let a host pair it with the payee's receipt.

Every sync now scans. The state record says whether the account is parallel, so a person's scan has one nullifier, and it starts where the last complete scan ended. That is still at least six requests to banks in each sync, and its
cost under load has not been measured. A listening wallet scans only at its start and after another copy's snapshot.

## Every sync follows the notices

`pays_no_row_twice_beside_a_delayed_payment` failed once with seven rows missing from the payee's balance. A lost copy had submitted them, so the payee had notices and no receipts. A sync looked a notice up only from 15 s after its anchor,
and the test usually took that long. The same sync also missed a payment that had committed between two lookups. It now looks up all open notices, and only a listening wallet waits for overdue receipts.
