# A restore named its account to the banks

Status: fixed if a host has the snapshot, and open otherwise

A model testing privacy restored an account at 800 payments/s (`restore_names_account_to_banks`). Two banks saw three ranges of the table `Operations`, with 1, 1 and 2 shares. The first range had one opening, which is public and names its account.

## Fix

The snapshot now has the opening, in about 130 bytes, and a restore scans from there. It starts no scan and no read of an output until it has the snapshot and its deposits, whose ranges have public entries too. A wallet stores a snapshot
right after its opening, and an upgraded one in its next sync. A restore ignores the opening of a snapshot that reflects other restarts of the ledger than it knows. Each read of operations has a multiple of eight shares.

| Rejected | Why |
|---|---|
| Skip the opening once the next state is spent, with no snapshot | Only the opening tells which note it absorbed. A wrong guess submits a spent nullifier, or loses a note of the first circuit |
| Keep the heads in the snapshot, and read no history | Paid ids, the limits of refunds and the history need every operation |
| Keep the history in the snapshot | Every sync would upload 150 bytes for each payment ever made |

The cost is one more snapshot for each account, and up to 9 kB more for each cover. The tests are `tests/model/restores.rs` of `septet-account`, and `restores_without_reading_the_opening_or_counting_the_operations`.

## What stays open

- **Without a snapshot**, a restore reads the opening. The state's blinding and the absorbed position are only there. `known_issue_restore_without_hosts_reads_no_opening` shows it.
- A burn is public too, and a restore reads it like any operation. A restored account that has never paid reads the path of its opening before its first payment. Both could join the snapshot, as a list and as 400 bytes of nodes.
- The ranges still depend on the history, and the lookups start at the half day of the registration. [To hide that](../../wallet-leaks.md#what-remains), banks would have to scan the whole ledger for each operation.

In each case a payment remains one of at least 10,000.

**Seen in the tests.** `restores_without_reading_the_opening_or_counting_the_operations` failed once in a full run, and 2 of 327 trials repeated that. In both, the first wallet's only sync had reached no host, so it
had stored no snapshot. A relay is ready once five banks answer, which can precede its first copy of the hosts' keys. The tests' network now waits for those keys. The product is unchanged: a wallet whose
hosts were unreachable stores its snapshot in a later sync.
