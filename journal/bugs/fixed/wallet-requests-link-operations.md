# Some of a wallet's requests link its operations

Status: fixed, except for the false notice, which is a limit of the design. [The fixes, their tests and the argument](../../wallet-leaks.md) have their own page.

A model that had not written the wallet read what it sends when, and gave `tools/observer` the views of a relay and a host.
The figures are calculated for 3,000 payments/s. The observer has run on this wallet only at up to 150 payments/s, where it has no delays.

| Leak | Cause | Candidates | Possible fix |
|---|---|--:|---|
| Banks group the operations of a restore | `find_states` finds positions privately, and then requests `/v1/note-operations/POSITION` from one bank for each, 32 at a time. The opening is among them, and names the account | 1 | Read operations from a private table, as outputs are. That costs a cover for each operation |
| A host links a payment to its state or its note | A payment fetches the level-0 tile of a path whose lowest 256 leaves the wallet lacks, and then writes its notice. That follows a restore, a killed `pay`, or a quiet ledger. A note's tile leads to the mailboxes that got those payments | 32 | Fetch the tile from a host that is not the payee's, or delay the notice |
| An absorption and the next operation | The core omits the delay between them, so that a person at a till does not wait. The second anchor follows the first commit within a round trip | About 300 | Absorb in the background of earlier syncs, which costs an operation for each note |
| A false notice marks a sync | The notice names the nullifier of an old operation. The wallet finds it, and reads a cover that no other wallet reads, 1 to 5.5 s after the mailbox | The account is known | Ignore a match that is older than the notice's anchor. Recent covers are read by few wallets too, so that only narrows the choice |

The observer has no question for the false notice, because it writes no messages.

Two smaller effects remain within the design. A host that sees an owner fetch tiles narrows each received payment from the few hundred around its receipt to 32, but learns no payer.
And since time that has passed counts toward a delay, a script that runs `pay` a fixed 0.4 s after `sync` starts about a tenth of its payments at that exact lag.

## Fixed: a sync showed a host the owner's latest operation

The observer found the payer's last payment among 32 in both trials of its first run, at 60 payments/s. A sync completed the paths of the account's states right after its mailbox read.
It did so at any rate, because the test for a complete subtree looked for a node of 256 leaves at the index of one of 1,024. Every sync thus fetched another tile for each state and note.
The test now checks the path's lowest nodes. A sync completes only the paths of notes, and `pay` only those of states. In five trials at 150 payments/s, the payer's sync then fetched no tile.

## Fixed: a relay paired `request --wait` with the payer

The command kept a long poll at each host through a relay. The poll ended within milliseconds of the payer's write, once for the notice and once for the receipt, so a relay that carried both saw which address paid which.
On a ledger with over 730 operations a second, the listener now reads every 4 s without waiting. The size of a page then shows only that one of 12,000 payments was for this client. The command reports a payment 2 s later on average.
A shop is unaffected, because it polls directly. `makes_no_long_poll_through_a_relay_on_a_busy_ledger` is the test.
