# Wallet sync and restore

[Private reads](private-reads.md) have replaced the requests described here.

**Problem.** A wallet must find its notes in under 2 MB at any ledger size, although two banks may omit them, and
without showing which notes are its own.

## Buckets

| Option | Outcome |
|---|---|
| Fixed 16-bit prefix | 84 kB a bucket after ten million payments, and exactly the wallet's note after ten thousand (calculated) |
| **Prefix that grows with the range** | 16 to 32 outputs at any size |
| One bank's answer | Nothing proves that a bucket is complete |
| **Three equal answers** | Three times the bytes |

Ten new payments took 302 kB and 0.15 s among 10,000 simulated ones, and 516 kB and 0.25 s among 100,000. The calculated
bound among ten million is 0.6 MB: ten buckets of 32 outputs from three banks are 265 kB, and 33 tiles are 270 kB.

## A leak in the first version

The first version looked up every tag in every sync, and before most payments. The wrong guess was that a bucket of 16
outputs hides its reader. A model-labelled review showed that the decoys lie in the past, while the prefix also applies to
the future. After a day at 3,000 payments a second a prefix has 24 bits. That of an unspent note's change tag identifies
the wallet's next payment, and that of the account tag identifies the account. Separate proxy circuits do not help against
simultaneous requests.

The second version requested a change tag only after its payment, and at most 8 bits of the account tag in a sync. That
left the three faults below.

## Deposits on a busy ledger

Eight bits select 1/256 of all outputs, so after 65,000 outputs a sync skipped deposits, and `sync --deposits` identified
the account.

| Option | Outcome |
|---|---|
| A long prefix in every sync | Identifies the account beside its other lookups |
| A long prefix, sent to other banks than the other lookups | Two colluding banks, or a failover, join them |
| A fixed marker at the start of account tags | Payments can copy the marker and enlarge every wallet's bucket |
| **A range of bucket keys that only registrations and deposits get** | Eight bits select 1/256 of the deposits |

The cost is about 3 bytes for each deposit of other people (calculated), and nothing for their payments. After a million
deposits the prefix gains a bit for each 3.4 MB. That path was not run.

## Payments to the bare address

A tag that the payer can compute from the address can also be computed by a bank that knows the address, so no lookup
can find such a payment privately. A few bits of such a tag would leak as much as they save. The worse fault was another:
a payment that `sync` had found by a scan, and shown in the balance, was missing after a restore on a large ledger.

Merging each such note costs one proof for each note. A change record has room for 11 page indexes, so one payment now
records all that a default sync finds. A payment that no copy of the wallet found still needs its receipt or a scan, so
a restored balance says that it may be incomplete until a scan has run. An interrupted restore also used to continue
with the scan limit of a sync, 1,024 outputs, and now keeps its own.

## Linking in a restore

A restore of up to 65,536 outputs downloaded them all, but only after looking up every tag. It now answers the lookups
and builds the leaf tiles from the download. On a larger ledger three things linked the lookups: the long account
prefix, shared connections, and one note count at the end of every range, which no other wallet still used after a few
seconds. All three are removed. Timing remains, and removing it would take private information retrieval.

## Separating the account from its payments

A later model-labelled review found that timing shows more than the guide said. The wrong guess was again that a bucket
hides its reader among 16 to 32 outputs. A restore requests change tags in the order of their payments, so the true
outputs form an increasing sequence and few decoys do. In a simulation with uniform positions and 12 decoy change outputs
in each bucket, the most probable candidate under that constraint was the true one this often (5,000 payments each):

| Payments in the history | 1 | 10 | 100 | 1,000 |
|---|--:|--:|--:|--:|
| Identified | 8% | 38% | 89% | 99% |

The same three banks also received the account's bucket and the tiles of its deposits, in restores and in ordinary syncs.
The options below were reasoned about, and only the last was built.

| Option | Outcome |
|---|---|
| A higher download limit | A million outputs are 870 MB, and three minutes of a ledger at 3,000 payments/s |
| Random delays | Hide a restore only among simultaneous ones, and multiply by the length of the history |
| Lookups of random prefixes | Form no increasing sequence, so a bank can discard them |
| Private information retrieval | A new protocol, and a pass over the tag index for each query |
| **Disjoint banks for the account and the payments** | No more bytes. Three equal answers are needed, and 3 + 3 + 1 = 7. |

The division comes from the seed, because the prefixes of open requests would link a restore to a later sync with another
division. An error does not cause a failover, since a bank that lags by one block answers `not_certified`, and neither
does the 750 ms hedge delay, which a new Tor circuit can exceed. The cost is that a silent bank in a group delays a
command by 5 s through a proxy. Two banks in opposite groups, 9 of the 21 pairs, still saw what one bank saw before.
[Cohorts](wallet-cohorts.md) later replaced the account's bucket and tiles.

## Outdated checkpoints

A bank that is cut off serves its last checkpoint. The newest of three answers is old if all three banks are cut off, or
if two lie and one is cut off, and the wallet printed the resulting balance like any other. Requiring five answers would
fail whenever three banks are down, and would still not detect a stalled ledger. The wallet compares the checkpoint's
time with its clock instead, asks all banks if it is old, and prints that time with every balance. A wrong clock then
costs a false warning or a missing one, and never a payment.

## Real proxies and scanners

microsocks 1.0.3 with its default settings refused every connection: given credentials, the HTTP library offers only the
username method, which the proxy in the tests accepted. The client now retries without credentials after that one error.
A restore and a payment then passed through microsocks. Tor itself is untested. `zbarimg` decoded the SVG file and a
bitmap of the terminal's QR code to the exact request, with a non-ASCII memo.

## Gaps between requests

A gap limit, as in Bitcoin wallets, loses a payment that follows many unpaid requests, and a limit of 1,000 would cost
about 20 MB a sync after a restore. Instead each change record holds the request count, and a wallet that is 64 requests
ahead of the ledger pays itself once to record it. The test restores a payment after 199 unpaid requests.

A restore took 0.25 s and 274 kB for a small wallet, and 1.2 s and 24 MB for 1,000 received payments among 110,000 others.
All times are single runs on a loaded machine, over loopback.
