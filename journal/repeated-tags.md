# Repeated tags, first syncs and the observer

This entry is about the wallet of the first circuit. [The current wallet](wallet-network.md) gets its payments from mailboxes, and makes these reads only when it searches at the banks.

The aim is that no request lets two banks narrow a payment to fewer than 10,000 accounts, or link a wallet's payments. Copied tags no longer do either.
[Other ways remain](#what-remains). Figures are calculated for 25 million accounts and 3,000 payments/s, unless they name a test.

## Repeated tags

A directory gave the positions of a 32-bit key, and the wallet read each one's window. A bank could copy a payment's tag into several windows, and recognize the sync that
read them all. Two such patterns in one sync linked two payments.

Whatever the wallet does about a copy is visible, unless the directory itself shows which output is true.

| Option | Outcome |
|---|---|
| Read a tag's matches one at a time, up to the true one | A request can be paid twice, and that money would be missed. A bank that receives the payment as a backup can also commit its copy first. |
| Read repeats on other connections, or one in each sync | Such reads are rare, and their times still coincide with the suspect's syncs. |
| The ledger refuses a repeated tag | A copy that commits first then blocks the payment. |
| Each directory entry has what trial decryption needs | 68 more bytes for each entry of 5, and a directory would be built from all bodies. |
| Only a repeated key carries a check | A copy can be alone in its directory, and across directories most keys repeat within weeks. |
| The tag is a signature of the nullifier, and banks list a salted hash of the recovered key | No growth, but a curve operation in execution for each payment, and a new ciphertext layout. |
| A MAC of 16 bits and 64 bits of the nullifier in every entry | The first plan. It triples the directories, and 65,536 payments guess the MAC. |
| **A MAC of 24 bits and 40 bits of the nullifier, in one entry for each payment** | Built, as [specified](../docs/protocol/wallets.md#tags). |

Three observations made it small:

- Change needs no MAC. The payer knows its nullifier, so that is the key. A routine sync looks for no change, so separate directories halve its entries.
- A short prefix suffices if the wallet reads only one true output for each prefix, and remembers it. A bank that searches for a second preimage must then finish, commit the note at a
  predicted position and spend it, all before the original commits.
- The nullifier is already a hash that the proof fixes. A key that hashed the tag too would let a bank search with free bytes.

With 32 bits, a bank that holds 2 million unspent notes would already have the prefix of 1 in 2,000 payments. With 40 it is 1 in 550,000, of which it cannot choose the payee.
A guess of the MAC succeeds once in 2^22, because a payee also accepts the unchanged tag, and keys merge the first bytes 0 and 1. That is 23 minutes of all traffic for one read.

The release's wallet still works with upgraded banks, and compares whole tags. Binding every payment would have hidden money from it, and a new URI parameter would have made
it refuse new requests. The version is therefore the last four bytes of the tag.

## What it costs

`reads_no_output_with_a_copied_tag` commits twelve copies around one payment. The sync read 13 notes at `44ee3c9`, and reads 1 now.

`measure_reads` ran three times for each version, alternately, in the development profile on an AMD EPYC at a load average near 300:

| A directory of 2^24 notes | `44ee3c9` | Now |
|---|--:|--:|
| Memory | 92 MB | 100 MB |
| One result | 2,109 to 2,139 bytes | 2,413 to 2,479 |
| One lookup | 8.7 to 10.4 ms | 11.6 to 18.8 |
| A pass for 256 lookups | 55 to 60 ms | 69 to 104 |
| Building it | 0.8 to 1.3 s | 1.1 to 1.6 |

**A long sync's lookups thus transfer 15% more.** The store grows by 6 of 1,088 bytes per payment. Two reductions were not built. Coding the gaps between positions saves 5% of a result.
Leaving the position out saves 21%, and costs a lookup of 13 kB in the directory of change for each payment found.

A payment and a sync that finds it take 37.6 kB in `bounds_requests_and_bytes_on_a_large_ledger`, against 37.7 before, on three connections each. The aim of 25 kB is out of reach of these steps:

| Step, not built | Saves |
|---|--:|
| The certificate and the frontier from one bank | 4 kB |
| Three nodes instead of four for each upper group of a path | 2.2 kB |
| One read for a sync's checkpoint and its paths | 1.8 kB |
| Two notes in each row of a window | 1.5 kB |

A larger cost is that a paid request stays watched until it expires. Ten requests a day with the default lifetime make 320, or 48 MB for each sync.

## What remains

A model that did not write the wallet reviewed the design and the code. It found no cheaper way for a bank without the request to cause a read, and it found these:

| Finding | State |
|---|---|
| The delay after a sync elapsed during a scan, the proving key's download or the next command's start. A resubmission, a receipt and a payment after the lookup of an earlier one's change had none. | Fixed: it is drawn when the next request is ready. |
| The holder of a request can mark the payee's sync or restore. A sync reads a given window by chance once in 2,400 times, so seeing it confirms a suspicion. | Open. Reading each note on its own connections within a random 5 s would raise that chance to 83%, but a sync could not keep to three connections. |
| Syncs under 3 s apart, and the shop's polls, show a range that is shorter than a window. | Open. A read in every short sync would hide whether it found anything, at 10 kB each. |
| A window counts positions, so banks' own payments shrink its cover. | Open |
| The payments of one command share an anchor, or follow each other at a fixed interval. | Open |
| A bank that fills a request's row with 16,384 entries costs only the wallets of that row some milliseconds of hashing. | Open, and not measured |

## The first sync

It shows a cohort and a range from position 0. A cohort has about seven registrations a day, so banks can attribute a first sync that follows one closely. They
then learn the registration and deposits, which are public, and a window of 10,240 payments for each received one. The next payment hides among 13,500. No payment
is narrowed below the aim by that alone, so nothing was changed.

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
within 11 s. [Its replacement](privacy-check.md#an-observer-of-candidate-sets) also tests timing and repeated tags.

The observer's HTTP/2 parser failed on a restore's requests above 64 KiB. It now has a larger window, and its rule is unchanged.

## An unexplained failure

`reads_no_output_with_a_copied_tag` once counted two reads instead of one, in the sync after the withdrawal. Eleven further runs passed. The test counts
distinct shares, and a repeated read draws new ones, so a retry would explain it. We have not excluded the read of a copy.

It was one, which [the test itself had caused](bugs/fixed/copied-tag-test-fails-by-chance.md).
