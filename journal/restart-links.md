# An all-bank restart is a link of the committee chain

A model designed, built and tested this. [Restarts](../docs/protocol/restarts.md) has the rules and the safety argument.

## Problem

A restart after five lost disks can lose certified blocks, and nothing recorded that it had happened. Each reader guessed by itself:

- Validators called a certificate superseded if a final block at or below its height had a later time. Five fast clocks defeated that. After any restart they also stopped halting on a conflicting certificate.
- Wallets had three tests: the order of heights, times and note counts; a frontier of the searched notes, with an extra private read in each sync; and a certified payment without change. Shops had two more.
- Consoles had none. A repeated deposit reported success and credited nothing, and seven consoles showed a lost freeze as committed while the account paid.
- Offline verifiers accepted the receipt of a lost payment, even after a key replacement.

Earlier fixes added a case for each find, and each left a known issue.

## Options

| Option | Why not |
|---|---|
| Compare stored records with the ledger in the console too | It is one more guess, and does nothing for offline verifiers |
| A signed record that voids a range of block times | Lost blocks can have any time in the future, and nobody knows the highest |
| End the committee epoch at the root | The epoch is an output of execution, so all rule versions would need a new operation. Worse, a restart that loses the change from epoch 0 to 1 would itself begin epoch 1, with six of the same keys, and a wallet that knew the lost change would accept the new certificates without noticing |
| Put a restart counter into the checkpoint | It changes every stored checkpoint's encoding, and a lost restart's number is used again |
| **Bind later signatures to the restart's hash** | Chosen |

The chosen design changes neither execution nor any stored certificate. It fails closed: whoever lacks the restart cannot verify a single new answer, and so must fetch it. The cost is that a client cannot tell a missing restart from a forged
signature, so it asks the sender for links after any failure, and a validator accuses nobody of an invalid certificate until it votes.

## Decisions within it

- **Which blocks below the root count.** The first draft kept every height up to the root. But the root can be a notarized block that the lost banks had abandoned, with a lost certified block at its height. Cutting at the highest known certificate instead would void the last
  receipts of a restart that loses nothing. Listing checkpoint hashes is exact, but needs a second round of signatures after execution. The link lists block times, which are known without execution.
- **The root can follow the end of an epoch**, when a replacement is final but not certified. Comparing heights alone then refused the next committee's first blocks, so the comparison is of epoch and height.
- **One signature.** With separate signatures of the root and of the link, a faulty bank could complete the first and withhold the second, and the banks would sign new blocks unbound.
- **Freshness.** Operators who restore the same backups twice choose the same epoch and root. The median time of their consents separates the two, and orders competing links.
- **Banks do not follow a fork by themselves.** They ask only for the next index of the chain. A faulty bank that withholds the seventh signature, and publishes the link after the operators have repeated the restart, can leave a bank sealed on the unused link. It votes in neither
  epoch, and its operator copies `committees.bin`. A faulty bank can stall a restart in any case.

## Nothing is dropped without a command

A lost batch only logged a warning, and a store whose block log ended below its certificate deleted that certificate. The store now keeps it, and reports it in a restart. One check covers both: if the root drops a logged block, or the highest known certificate, the validator exits until its operator has run `recovery discard`.

## Deleted

The validator's superseded checkpoints and its ranking of chunks by time; the wallet's checkpoint summary, searched prefix, frontier read and lost-commit test; the shop's check of its newest sale. The wallet still refuses to merge certified tree nodes that contradict its own, since that would corrupt its paths.

The price is that a loss under version 0.3.0, which has no link, is no longer guessed by a wallet that first syncs after its upgrade. See [that entry](bugs/fixed/upgraded-wallet-keeps-state-of-lost-blocks.md).
