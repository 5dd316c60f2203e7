# The console's domains

## Problem

`Console` had over 300 methods in 45 files. Every method could reach every field, and `self.method()` needs no import, so nothing showed what depended on what. An order's status existed only as a generated SQL column with the
literal thresholds 5 and 3. Holds, statements, the banks' books and the search for a person were all about to be added.

## The split

A script listed each method's callees and fields. That call graph gave 17 types, which `Console::open` creates in an order without a cycle. A second script moved the methods, changed their receivers, and derived each
type's fields and each item's visibility from their uses. The 126 console cluster tests passed unchanged.

| Layer | Types |
|---|---|
| Connections | `Banks`, `Ledger`, `Peers` |
| Shared services | `Operations`, `AuditLog`, `Officers` |
| Money | `Receipts`, `Customers`, `Transfers` |
| Orders | `OrderStore`, `Results`, `Orders`, `Intake`, `OrderQueue` |
| The process | `Reconciler`, `Health`, `PeerService` |

| Option | Why not |
|---|---|
| Views that dereference to one shared state | Every method could still reach everything. |
| One crate for each domain | All domains share one SQLite transaction with the audit log, so each crate would export the same storage types. |
| Actors with mailboxes | An action and its audit entry are one transaction, which messages would split. |

Two cycles were real. Submitting a deposit first reviews it against the bank's transfers, and a transfer first reads the bank's own actions from the ledger, which repairs every domain's records. `OperationHooks` names
these calls, and `Console` implements it. The central list of jobs was a third cycle, and each domain now owns a `JobQueue`.

`Transfers` and `Orders` are still large, because their methods call each other in cycles. `PendingRevocation` still imports two functions of `transfers`, although no type depends on another through them.

## An order's status

The status is a function of facts that arrive in any sequence, so `OrderFacts::derive_status` computes it, and no code sets it. The queue's indexes need it in SQL.

| Option | Result |
|---|---|
| Write the status from Rust after each update | Many statements change a fact, and one omission gives a wrong queue. |
| A virtual column that calls Rust | Every scan would call the function for each row. |
| **A stored column that calls Rust** | Chosen. SQLite cannot alter such a column, so the migration copies the table. |

A trigger calls `OrderStatus::allows_transition`. Listing the transitions showed how few are forbidden: a replaced key voids approvals and a restart undoes commits, so only the revival of a withdrawn or failed order is.
`keeps_status_of_every_order` compares the Rust rules with the SQL of release 0.1.0 on all 8,192 combinations of facts.
