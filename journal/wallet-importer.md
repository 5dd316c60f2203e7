# Migrating a wallet from the first circuit

## Problem

Versions 0.1.0 to 0.3.0 keep money in notes of the first circuit, and keep one encrypted file with everything. The wallet of 0.4.0 keeps account states in a record store. It must take over
every cent, every paid id and every open request, from the file or from the seed alone, while old copies of the wallet and old payers are still running.

## Design

`septet-first-circuit` decodes wallet files 2 to 5 and finds an account's outputs at the banks. It makes no proof and keeps no note paths. `septet-wallet/src/import/` connects it to the core.

| Stage | What happens |
|---|---|
| `balance`, `history` | They read the old file into a core in memory, and write nothing |
| Any other command | The file becomes a seed file and one record, the importer's state. The core is still empty |
| First sync | The importer submits the file's stored proofs, checks the file against the ledger, and continues its lookups. One step then saves the history, the notes, the pending payments and the importer |
| Opening | The core absorbs the flagged notes, and asks for the import again. Each payment of an old copy spends a flagged note, so the history is complete once none is left |
| Closed | The importer drops the history. It looks only for incoming payments: by the tags of open requests, by the numbered tags of earlier versions, and by the scan that 0.3.0 made |
| Finished | The first sync that ends after the circuit's retirement is the last one. A restart of the ledger starts the checks again |

A ledger whose genesis has rule version 4 has no importer. A sync saves its progress once a second.

## Decisions

| Question | Choice | Why not the alternative |
|---|---|---|
| Trust the file, or restore every wallet from its seed? | Trust it after one check | A restore reads a note for every past payment, and shows banks the covers of all of them |
| When does the core get the file? | After the check | Giving it the file at once needs a way to take back entries, ids and notes. A first design had that, and the copy in memory replaced it |
| What happens to a pending payment? | Its stored proof is submitted if its freeze root and circuit are current. If it is still unpaid and unexpired, the core pays its id after it has absorbed the inputs | An equal freeze root shows that the account is not frozen, so the importer needs no freeze list |
| Who names the request of a payment? | The importer for numbered requests, and the core for all others | A restored core has no stored request, and a payer of 0.3.0 sends no hint |
| Who decides whether a late payment is new? | The core, by its sequence number | A file has the entries of spent notes but not their positions, and a closed importer has neither |
| Random delays between reads? | None. Each read of notes has its own session, anchor and cover | The delays made a restore take 5 s for each past payment. Without them, two banks can link one import's covers by their timing. Each cover still has about 10,000 payments |
| A scan or lookups? | The scan comes first, and also follows change records | On a ledger of up to 65,536 outputs a restore then needs no lookup at all |

## Lost blocks without a record

A restart under 0.3.0 left no link in the committee chain. A restart keeps a prefix of the ledger, and every later block is newer than the lost ones. The file is therefore valid exactly if the last output that it has
synced is not newer than that sync, and its newest later note is still at its position. That takes one private read. Otherwise the importer restores from the seed, and reports the entries that it no longer finds.
The same check follows every restart that has a link.

## What the tests and the released binaries showed

| Finding | Fix |
|---|---|
| 0.3.0 refused every new request, because of the parameter `nonce` | A random secret needs no nonce, so requests have none |
| A wallet could not locate an output at the banks: its request was invalid | It names a valid count |
| A devnet of 0.1.0 published a directory that its network file could not verify | The file gets the committee that the activation adds |
| 2 of 37 failing `pay` commands ended with a segmentation fault after their output | The command waits for its runtime's threads. Their OpenSSL cleanup is the suspected cause, which no debugger run reproduced. None of 25 later runs crashed |

With the released 0.3.0 binaries on an upgraded ledger, an old wallet paid a new wallet's request and its address. An old copy paid after the upgrade, and the migrated copy found that id paid. After the migration,
the old copy could not pay. The four balances added up to the deposits. In another run, a stored proof that no bank had seen committed in the first sync.

## Limits

- The ledger does not publish when the first circuit was retired. A seed that is new after the retirement still costs one sync of a few reads, and a restore still looks up the first 64 numbered tags once.
- A restore finds the unabsorbed payment of an earlier payer to a request of 0.4.0 only through a snapshot or a scan, because the seed cannot list those requests.
- The file's list of receipts that no command has offered is dropped. `wallet receipt` still writes each.
- The ledger lacks the batch of a row that 0.1.0 paid, and the sale of a refund of 0.2.0. Every imported payment keeps the label in its salt, so that `--confirm-new` and the shop can still ask the user.

## The keys of the first circuit, with the dummy's blinding that an import does not need

| Label | Context | Bytes | Use |
|---|---|--:|---|
| `request-tag` | `ledger_id ‖ index as u32` | 12 | The secret of a [request's tag](../docs/protocol/wallets.md#tags) |
| `change-tag` | Nullifier 0 | 16 | The tag of output 0 |
| `change-key` | Commitment 0 | 32 | The key of ciphertext 0 |
| `change-blinding` | `salt` | 64 | Big-endian, modulo `p` |
| `dummy-blinding` | Nullifier 0 | 64 | Big-endian, modulo `p`. The dummy is unflagged, at position 0. |
| `escrow-randomness` | `salt` | 64 | `r`: little-endian, modulo the order of `G` |
| `beneficiary-blinding` | `salt` | 32 | The blinding of a beneficiary commitment |
