# A console whose database is older than the ledger

A model restored `console/` from a copy and used the pages. A later deposit's reference was credited again with another
amount, a disabled officer's token worked, and a later customer's key was accepted under another name. A payout that timed
out was marked on the ledger and known nowhere else. Removed final audit entries went unnoticed. All have one cause: the
console trusted its database without asking the ledger. Only the chosen options were built.

## Finding what was lost

| Option | Assessment |
|---|---|
| A marker that the restore command leaves | Misses copies and machine snapshots. |
| A rule that accepts each deposit id once | Needs rule version 2, and recovers no customer. |
| Read the ledger with `ListEntries` | A minute of downtime at 8,000 payments/s is 480,000 bodies. |
| Read only this bank's actions, from a stored sequence, at every start | Chosen. An entry record has 32 bytes, and only payments create two notes, so the validator skips their bodies. |

The console answers nothing before that. Serving pages at once and revoking later would leave a revoked token working for as
long as the ledger is unreachable. The price is that a console that restarts without a quorum shows only a waiting page.

A database of 0.1.0 is read from sequence 0 once, which also finds the payouts that it lost. A lost action counts as a
restore only if it is newer than every known one, or an upgrade would lock out a bank that restored long ago.

## Identity records

The ledger has each record under the escrow key, which the bank cannot use alone. A second ciphertext under the bank's key
would double the registration. Instead the nonce of the registration's proof derives from a secret, which gives the console the
encryption's randomness. A first version derived that randomness from the time, and [the check](fault-fix-check.md) replaced it.
The secret is in the database and not derived from the result key, so a
stolen key backup alone still reads no identity. A console without any backup therefore recovers accounts without owners.

## Revoked credentials and the audit log

| Option | Assessment |
|---|---|
| An anchor after each entry, or whenever the log has grown | Shows other banks when officers work on an order. |
| A plain hash at a fixed interval | An unchanged hash shows an idle minute. |
| The newest anchor of each bank in the ledger's state | Changes the snapshot format. |
| A ciphertext every minute, with the id `H(bank, number)` | Chosen. The existing index of operation ids finds the newest one by bisection, so an edited database cannot hide it. It costs 10,080 entries a day. |

An anchor can name one revoked password hash. That needs no clock and no username, and a restore disables only those
officers. Under rule version 1 nothing records revocations, so a restore disables all. A sign-out gets no anchor; the
database file's inode and creation time reveal a copy instead, and any restore ends all tokens.

## Payouts

The payout is now stored, logged and charged in the transaction that stores its ledger note, and stays open until one request
is told to pay. Completing open payouts freely after a restart was rejected: a snapshot from between the note and the
completion looks exactly like a restart, and would pay twice. A checker decides those from the bank's accounts.

## What went wrong

The first version locked `console/` for the restore command in the console itself. Every process already locks its
directory, so no console started. Two tests took adjacent sequence numbers as proof that an operation committed once, which
anchors would have broken after a minute. They now compare the issuance total and the certificates.
