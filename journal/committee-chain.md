# The chain of committee changes

## Problem

Every verifier took the banks' keys from `genesis.json`. A stolen consensus key therefore counted for the life of the ledger.
Replacing it must not invalidate a stored certificate, and a court must still need only the genesis.

## Decisions

These options were compared by argument; none of the rejected ones was built or timed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a checkpoint names its epoch | The top two bytes of the height, so epoch 0 keeps the bytes and signatures of 0.1.0 | A new field needs two checkpoint formats in every verifier. An epoch implied by the height cannot tell a client that it lacks a change |
| What proves a change | The resolution with its commit certificate under its own block's checkpoint | Five approvals alone prove neither that it committed nor where the epoch ended |
| Where the chain travels | In each exported file, and on request in the wallet API | In every response it would exceed the certificate itself after one change |
| When a wallet asks | When an answer names an unknown epoch | Polling adds a request to every payment. Sending the known epoch would partition wallets, so pages are aligned |
| Where a wallet keeps it | In `network.json`, with the addresses that it changes | In the encrypted state it needs a migration, and `verify-receipt` could not use it |
| Which custodian key signs evidence | Any that the bank had from the order on | Only the newest would invalidate collected responses. Only that of the order's time would stop a successor from answering |

## Defects found in the design

- The first approval check required only the new keys' proofs of possession. Anyone can produce those for any bank, and the old
  keys cannot be required because they may be stolen. `approve` now requires the resolution's id from a separate channel.
- A wallet refuses to open with a URL that its proxy settings forbid. One published address could thus have disabled wallets,
  so such an address now excludes only its bank.
- Verifying signatures is not enough. Rejections and private reads rely on one honest bank among three, and a former operator
  with two faulty banks makes three. Sessions therefore drop the former address as soon as the change is known. A wallet that has
  not yet heard from an honest bank remains exposed; it selects exactly those three first in one session of 35.

## Not solved

Five consensus keys of one past epoch can forge a fork for a verifier that has only the genesis. Forward-secure signatures would
remove that, at the cost of a second signature scheme in both verifiers. Three keys suffice for some files: see [member-replacement.md](member-replacement.md).
