# Repeated tags, first syncs and the observer

**The aim is not met.** It is that no request lets two banks narrow a payment to fewer than 10,000 accounts, or link a wallet's payments.
A bank that copies tags still links payments. Figures are calculated for 25 million accounts and 3,000 payments/s, except the observer's.

## Repeated tags

A directory gives the positions of a key, and the wallet reads each one's window. A bank copies a payment's tag into several windows, and recognizes the sync that
reads them all. Two such patterns in one sync link two payments. If one pattern is of real payments to a suspect's request, it names the payee.

Whatever the wallet does about a copy is visible, unless the directory itself shows which output is true.

| Option | Outcome |
|---|---|
| Read a change tag's matches one at a time, up to the true one | Built. Only one output is true, so nothing is lost. A copy that commits first is still read. |
| The same for a request | A request can be paid twice, and that money would be missed. A bank that receives the payment as a backup can also commit its copy first. |
| Read repeats on other connections, or one in each sync | Such reads are rare, and their times still coincide with the suspect's syncs. |
| The ledger refuses a repeated tag | A copy that commits first then blocks the payment. |
| Each directory entry has what trial decryption needs | 68 more bytes for each entry of 5, and a directory would be built from all bodies. |
| The tag includes a MAC of the payment's nullifier, and each entry has 64 bits of that nullifier's hash and 16 of the MAC | This closes it. It triples the directories, and changes requests, the stored note record and the archive. Not built. |

The last option is the one to build.

## The first sync

It shows a cohort and a range from position 0. A cohort has about seven registrations a day, so banks can attribute a first sync that follows one closely. They
then learn the registration and deposits, which are public, and a window of 10,240 payments for each received one. The next payment hides among 13,500. No payment
is narrowed below the aim by that alone, so nothing was changed. With repeated tags it does name a payee.

Hiding it would take a first sync with a routine range, and its downloads of the parameters, the first outputs and the proving key at unrelated times. It would still be one of
about one sync a second in its cohort.

## The observer

`tools/observer` with 24 wallets, once for each version, at a load average of 60 to 160. Each cell has the linked commands of those observed, and the count by chance.

| Command and earlier step | `0cf39a3` | Now |
|---|--:|--:|
| First payment and registration | 7 of 11, 4.9 | 2 of 23, 3.0 |
| Second and first payment | 4 of 11, 3.6 | 0 of 22, 0.0 |
| Sync and registration | 8 of 19, 8.5 | 12 of 21, 13.0 |
| Sync and second payment | 2 of 19, 2.0 | 0 of 21, 0.0 |
| Restore and registration | 11 of 24, 13.2 | 12 of 21, 11.2 |
| Restore and first payment | 0 of 24, 0.0 | **19 of 21, 7.4** |
| Restore and second payment | 5 of 24, 4.3 | **21 of 21, 16.2** |

The other three pairs were at chance in both. Payments and syncs are now at chance. **A restore is not**: it reads the window of each of the wallet's payments,
which the observer detects. That leaves 10,240 candidates for each payment, which the observer's 24 wallets cannot show. The release's restores read buckets over
long ranges, whose bounds are all that the observer examines.

This run did not separate the release from chance, as [an earlier one](privacy-check.md#an-observer-of-positions) with 6 of 18 against 2.2 did. Its steps took 18 s, and the observer accepts a position
within 11 s. It needs more wallets, and has no test of timing or of repeated tags.

The observer's HTTP/2 parser failed on a restore's requests above 64 KiB. It now has a larger window, and its rule is unchanged.
