# A check of private reads

A model that wrote none of the wallet put a logging relay before each of seven local banks, and ran the README's steps, first
payments, syncs and a restore. It then read the wallet's code. This is a model's review and not an audit. Each figure is from one run.

**The aim is not met.** It was that no two banks can narrow a payment to fewer than 10,000 of 25 million accounts, or link a
wallet's payments, at 3,000 payments/s. The shares hide the row, but the names of the tables link requests.

## What the logs showed

In the release, a first payment fetched `/v1/tiles/0/2/256` from one bank, 0.12 s before its submission. Only the payer had
registered in that tile. The new wallet's first payment names a window and its own sequence number, so that fault is closed.

On a ledger of a million notes, with 8,200 other payments between commands, each of a command's three banks received:

| Command | In window | Context window | Start of the cohort's bucket |
|---|--:|--:|---|
| `register` | 61 | 0 | Position 0 |
| `sync` | 62 | 61 | Window 61 |
| `pay` | 63 | 62 | |
| `sync` | 64 | 63 | Window 62 |
| `restore` | 64 | 0 | Position 0 |

The second sync names both windows of the payment, because no payment advances the start of the cohort's bucket. The restore
showed the payment's window, 2 bits of its change tag, and 3 bits of each of 64 request tags.

On a quiet ledger, the README's `pay` synced from position 0 and then paid, within 2 s of the newest registration. Timing names that account.

## At 25 million accounts

The model is independent arrivals of 3,000 payments/s and three syncs per wallet and day. A window lasts 2.7 s, and has 8,192
payments and 2,370 syncs. There are 1,024 cohorts. Two banks see five of seven commands. Figures are calculated unless noted.

| Observation | What remains |
|---|---|
| One payment's context window | 10,560 wallets, or 8,192 once later syncs have named the same window |
| A sync's cohort and start | Its previous sync, among 3.3 |
| The same, with an open request after eight hours | Almost always one: the tag's 10 bits recur until the request expires |
| A first sync | The cohort's recent registrations: 7 a day if the accounts grow by 10% a year |
| A payment within a second of a sync, as when `pay` finds its funds short | About 2 payments name that window in that second |
| The only payment between two syncs | A median of 2 payments, and 5 at the 95th percentile (simulated) |
| A received payment, after an hour, eight hours, a day or a week without a sync | 64, 8, 4 or 1 payments |

The simulation had 250,000 wallets and windows of 27 s, which keeps the number of payments per pair of windows. Two banks saw all
they needed for 2.6% of the payments. An observer that picks a payment with a sync's two windows was right in 31% of its guesses.
Naming the account also takes the chain back to the first sync, which a missed sync interrupts unless request tags bridge it. That step was not simulated.

The figures for a received payment are a third of those in [Private reads](private-reads.md#what-a-range-costs). The prefix length is rounded
up, and every second output is change. Nothing showed a payment's amount or memo.

Starting the cohort's bucket and the tags' ranges at coarse boundaries that all wallets share would remove the second window from a sync. It was not tried.

## Other fixes

These continue [the first check](fault-fix-check.md), on the development profile and a loaded machine.

**Unread responses.** Each HTTP/2 connection sent 32,000 `HEAD`, `GET` or unknown-path requests, or 1,500 private reads, and read
nothing for 3 s. Resident memory levels off over rounds, but grows with the number of connections, far beyond the budget of 512 MiB. The workers
survived. The cause was not isolated, and the limit of 16,384 connections was not tried.

| Connections | Rounds | Peak, MiB |
|--:|--:|--:|
| 20 | 40 | 989, and 969 after five rounds |
| 200 | 8 | 2,835 |
| 600 | 8 | 2,569 |
| 2,000 | 12 | 5,175, after six rounds |

| Kind | Variation and result |
|---|---|
| Benchmark without descriptors | Status 2 with the cause during setup, at three limits. With the limit lowered to 3 during the load, status 2 with the cause after 254 s. Lowered while it waited for the banks, status 2 after 304 s, but the message calls them down |
| Restart loop | 20 killed starts and 40 with a corrupt manifest left 2 segments of 2,064 KiB in all. The release added one segment per start |
| Unfreeze of a queued unfreeze | Only the store's own test was run: no panic under rule 1, and a rejection under rule 2 |
| Console over TLS | Sign-in and a registration worked with a private issuer. An unknown issuer, a wrong name, plain HTTP and TLS 1.1 were refused |
| Failing job | With three validators paused, the gauge counted a deposit after 90 s, which is three attempts, and the log gave the cause. It returned to 0 afterwards |

## An observer of positions

`tools/observer` ran on an overloaded machine. Against `0cf39a3` it linked 6 of 18 first payments to their registration, where chance gives 2.2. An earlier
version, which guessed the nearest position, was at chance there. Against `634bfe1` it gave no result: the restores had not finished after 19 minutes, where the
release's took 30 s. [The cause](wallet-halts.md) was a loop in the lookup, and [Repeated tags](repeated-tags.md#the-observer) has the later result.
