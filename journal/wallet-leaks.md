# Ending the wallet's leaks

## Problem

The observer and a model review found [five kinds of request](bugs/fixed/wallet-requests-link-operations.md) that link a wallet's operations. Each came from a shortcut that saved a private read or a delay.
Every sync also searched the banks for deposits, which cost them more than the payments did.

## A restore

| Option | Decision |
|---|---|
| Restore from the two leaves, which a private table already has | They give the state, but not the payee, which only the escrow in the body has |
| Keep the history in the snapshot at the hosts | 1,000 payments need over 150 kB, which every sync would upload, and the restore must work without hosts |
| A private table of operations | Chosen. No two operations start within the same two positions, so a window has 10,240 rows of about 900 bytes. Three banks agree on its root, so a row needs no certificate |

Two rarer paths named an operation by its sequence number: a snapshot's payment without a position, and a receipt of an earlier committee. Both now search the private table of notes by extrapolation, since
nearly every entry has two leaves. `/v1/note-operations` is deleted.

A scan's operation has no certificate. If it fulfils a pending instruction, the wallet fetches the receipt for the payee by its sequence number. That is the known interest of a repeated `pay` in one payment.

The tests are `restores_and_pays_without_naming_an_operation` and `finds_the_last_output_of_each_entry_without_its_receipt`.

## The tile before a notice

| Option | Decision |
|---|---|
| Ask a host that is not the payee's | A ledger can have only two hosts |
| A random delay after the tile | It hides nothing on a quiet ledger, and costs a till 2.25 s on a busy one |
| A witness takes missing lowest nodes from the banks, privately | Chosen. It is one rule for a restore, a killed `pay` and a quiet ledger, and the path existed for failed hosts |

That read costs three banks a scan of a window, so a busy ledger must rarely need it. A wallet therefore waits for the anchor that completes the 256 leaves around a new leaf, and then fetches one tile. Before, it
fetched a tile at once, and `pay` fetched a second context and a second tile after its result. At 3,000 operations/s those leaves exist within 43 ms, so the wait is at most one more anchor, and the payee's receipt leaves before it.
Below 256 operations/s there is no wait, and the banks have time for the read.

That read first used the table `Notes`, whose rows come from entries. A window with one archived entry then stopped a payment during an outage of the archives, which `tag_wait_misses_payment_in_archive_outage` showed.
A witness now reads `Paths`, which has the same windows and shares but empty rows, so banks need only tiles. They learn that the read is for a path, but not which.
One dependency remained: a group of several windows is divided into covers by the times of its boundary entries, which `Outputs` takes from the archive if they are old enough. With that table unanswered, a withdrawal on a
ledger of three windows was still pending after 300 s. A witness now waits 2.5 s for the times, and then reads the whole group, which banks see anyway. Always doing so would save a round trip, but would make three banks scan up to 31 windows
instead of one for most payments of a quiet ledger. `pays_with_the_paths_of_a_whole_group_if_no_archive_answers` is the test. It drops the requests for `Outputs`, and stops no real archive.

The position of a killed payment now comes from the banks that have just been asked for its nullifier. Its tile would have shown a host the owner of that payment, in a sync.

`check_tiles` in the wallet's privacy tests holds a submission back, and counts the tiles before it.

## Absorptions

| Option | Decision |
|---|---|
| A delay after each | Ten notes would take 22 s longer |
| One sweep | Its key is four times as large and its proof 4.5 times as slow, and the payment still needs a delay after it |
| Absorb in each sync | It adds an operation for most received payments, and seconds to a sync |
| One delay, between the last absorption and the payment | Chosen. The run of absorptions shows what a sweep shows, and has no notice, account or amount |

Such a payment takes 2.25 s longer on average, however many notes it needs. The test is `delays_a_payment_once_after_the_absorptions_that_it_needs`.

## Deposits

| Option | Decision |
|---|---|
| Rely on the console's receipt | A console may know only the account id, as it does for a court's account. A faulty bank could also hide a deposit |
| Hosts serve the cohort's keys | The response grows with the time since the last sync |
| Hosts serve a filter of fixed size | Chosen. A hit starts the search at the banks, which is unchanged and needs no host |

With 100,000 accounts in a cohort that each get one deposit a month, a filter of six hours has a false positive in 3% of the syncs, and one of a week in half (calculated). Those searches also cover the true ones.
The test is `searches_for_deposits_at_the_banks_only_if_a_host_has_seen_one`, in which one host lies.

## Measurements

These are single runs on an AMD EPYC (Zen 5, AVX-512 IFMA) with 32 cores, at optimization level 1 and a load average of 200 to 380 from other builds. The times are only indicative.

`measure_restore` restored 1,000 payments among 30,000 others in 22 s, with 158 requests and 21 MB. Each of its windows serves hundreds of the wallet's operations. **A history that spans months of a busy ledger needs a cover
for each operation, which has not been measured, and will take far longer.**

`whole-payments.toml` ran without faults at 60 payments/s, with about 1,200 payments. That is below the rate at which a wallet waits for a subtree, so it shows the cost of the private paths on a quiet ledger.
The second run also has the lookup with which every sync now [looks for other copies](wallet-copies.md), and the two changes were not separated.

| For each payment | Before | After |
|---|--:|--:|
| `bank/reads` | 3.9 | 9.3 |
| `host/tile` | 2.5 | 1.6 |
| `host/context` | 4.4 | 4.0 |
| All requests | 20.7 | 24.5 |
| CPU time of the workers | 21 ms | 39 ms |

Two runs at 300/s ended without a report on that machine, as did one of the earlier wallet. The gain of the single tile and of the filter on a busy ledger is therefore unmeasured, and no test asserts the wait for a subtree.
The observer's nine seeded leaks were detected only in synthetic logs, and it has not run on this wallet.

## What remains

**The ranges of a restore or an import.** A private read hides a row within the table that the banks scan. To hide which ranges a restore needs, they would have to scan the whole ledger for each of its operations,
which is a terabyte at full size. A delay does not help, because few wallets read an old range on any day: the reads would have to be spread over weeks to mix with those of other restores. That is why the importer has no delays either.
Each payment remains one of at least 10,000, which is the measure of P5. The range of the opening also named the account, so [the snapshot now has the opening](bugs/open/restore-without-a-snapshot-names-its-account.md).

**A notice without a receipt.** A wallet must find a payment whose payer died after the commit, and only the banks can search for it. A check of the notice's commitment at a host would stop a false notice from causing
the read of a cover. But a bank gets the same read from a true payment of one cent whose receipt it withholds. Only a read of every cover in every sync would hide it, which is the cost that
mailboxes exist to remove. The bank learns the time of one sync, and the delay keeps the next payment among 13,500.
