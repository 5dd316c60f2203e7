# A check of private reads

A model that wrote none of the wallet put a logging relay before each of seven local banks, and ran the README's steps, first
payments, syncs and a restore. It then read the wallet's code. This is a model's review and not an audit. Each figure is from one run.

**The aim is not met.** It was that no two banks can narrow a payment to fewer than 10,000 of 25 million accounts, or link a
wallet's payments, at 3,000 payments/s. The shares hide the row, but the names of the tables link requests. [The last section](#closing-times-merges-and-restores)
has the newest check.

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

## An observer of candidate sets

The observer of positions examined only the bounds of ranges, and compared 24 wallets with each other, so it could not express a set of 10,000. A model that wrote
none of the wallet replaced it. Each rule now selects candidates among all payments of a ledger that runs at 3,000 payments/s.
[Its README](../tools/observer/README.md) has the rules, and the results for `0cf39a3` and `4762025`.

**It finds 12 leaks in the release and 3 in `4762025`, so the aim is still not met.** These are the rows that separate the later builds, as set sizes and hits:

| Question | `44ee3c9` | With bound tags | `4762025` |
|---|--:|--:|--:|
| Load average on 32 cores | 274 | 261 | 122 |
| The payee's sync, by a copied tag | **30** (15 of 16) | No copy read in 19 syncs | None in 15 |
| The issuer's sync, by paying its request three times | **30** (15 of 16) | **52** (17 of 17) | **28** (16 of 17) |
| A batch's next payment | **3,136** (22 of 23) | **1,725** (12 of 23) | **627** (11 of 23) |
| A shop's sale | 10,280 (7 of 7) | 5,955 (3 of 3) | **1,534** (12 of 13) |
| `sync`, then `pay` | 7,333 (9 of 22) | 22,500 (12 of 18) | 16,765 (17 of 19) |
| Second payments that read the first one's window, of 24 | 5 | 5 | 0 |

The last two builds had the development profile. In the first two runs, 15 and 18 scenarios ended before or in the shop's step, by the shop's timeout or the run's.

Two banks see only two of seven key downloads, which is too few for a test. A separate run of the README's steps therefore recorded all seven banks.
At `44ee3c9`, all 24 anchors lay from 59 ms before to 327 ms after the download's end, and the best set size was **690**. The random delay had elapsed during the
scan and the download. At `4762025` they lay from 0.15 to 4.3 s after it, with a best set size of 8,625 at p = 0.2.

### From a sync to an account

These figures are calculated for 25 million accounts.

| Sync | Accounts that could have sent it |
|---|---|
| Routine | Its cohort: 24,400, and 1,500 in the release |
| The first, or `register` | About one, because a cohort has seven registrations a day |
| Within a second of a deposit | That account, or the sender of about one other sync |
| With a pattern of three windows | One, apart from shops that read nearly all windows. The measured 28 comes from a test in which all syncs share about 100 windows. |

Banks can thus name the sender of some syncs, and of any sync whose request they hold. The set sizes are then all that hides that account's payments.
The margins are small: 10,240 for a window and 13,500 for the delay. Banks whose own payments or deposits take 2.4% of the positions push a window below 10,000.

### Each part of the aim

| Part | Result at `4762025` |
|---|---|
| `pay` sends nothing that points to an account | Met for the payment's connections. The README's `pay` starts with a first sync, which only the delay separates from the payment. |
| No request narrows a payment below 10,000 | No leak in the README's steps, `sync`, `receive` or `restore`. Not met for `serve`. By calculation, not met for syncs under 3 s apart, or against banks that fill windows. |
| No request links a wallet's payments | Not met for a batch. Merges have the same rounds, and were not run. A restore shows the windows of all payments together. |
| The observer succeeds against the release | Met |
| It fails against the current code | Not met: the three bold cells of the last column above |

### Wrong guesses

- The release's first payment was expected to name its account by a leaf tile, as on a quiet ledger. None of 24 did. At this rate a tile fills in 43 ms, and the
  sync after the deposit completes the path. The second payment's tile names the first payment instead.
- The pattern rule first counted matches among 24 syncs without scaling, and reported a leak for a tile that covers the whole ledger. The tile rule first took
  the lowest level of each connection, but the release sent each tile on its own. Both were corrected after the release's run, whose log was scored again, and before the other runs reported here.
- Load hides leaks. At a load average of 203, `sync` and then `pay` on `44ee3c9` gave 5,308 at p = 0.007, which the test does not accept. No run had an idle machine.
- A second `pay` was expected to read no window. Under load, some synced first or looked up the previous payment's change, and no delay followed that lookup. It has one now.

## Closing times, merges and restores

A model that wrote none of the fixes added the closing times of connections, the parts of a cover, and `rare_scenario.py`. The figures in this section are from
development runs of 6 to 8 trials, at 1,000 to 1,500 payments/s and a load average above 300. [The last section](#both-builds-with-all-rules) has those of full runs.

### The baseline of the pattern rule

The rule counted false matches among all other trials' syncs. The author of the fixes objected that this flags every wallet, and proposed the syncs whose lookups cover the marked notes.
**The objection is right.** A sync that ended before the notes existed cannot match, so about half of the baseline fails whatever the wallet reads. By calculation, 24 hits of a wallet that downloads
the whole ledger give a set size near 5,000, which is a leak at p < 10^-7. Leaving out only those syncs is not enough, because a wallet whose previous sync followed the notes has no reason to read them again.

**The proposal was not adopted.** The wallet under test would choose its own baseline, since lookups that showed a tag's prefix would remove nearly every other sync from it. It also leaves a few syncs or none
for each trial, and it still flags a wallet that reads all of its period.

The rule now needs no other trial. Its rate of false matches is the chance that the sync's own reads contain three random notes of its **period**, the positions between the wallet's previous sync and this one.
The scenario records the period, so no request affects it. The rate is 1 only if the reads cover the whole period, and then they say nothing about the marked notes. The scale and the test are unchanged.

These are the set sizes from the same logs. The first two rows replace the reads of the run of 0.2.0.

| Reads | All other syncs | Syncs with covering lookups | Random notes of the period |
|---|--:|--:|--:|
| The whole ledger, which shows nothing | 4,287 | 10,001 | 10,001 |
| The whole period, which shows nothing | **1,430** | **1** | 10,001 |
| 0.2.0, with the marks in a period of a few windows | 1,430 | 7,779 | 4,973 |
| 0.2.0, after two minutes or more | **1** | **1** | **24** |
| `b0d03c3`, with the marks in a period of a few windows | 3,601 | 5,084 | 10,688 |
| `b0d03c3`, after two minutes or more | **1** | **1** | **11** |

Three windows are a large part of a short period, so the new rule gives a larger set there than the old one. To stay as strict, the observer also asks about a sync after two minutes and about restores.
It needs those anyway: the wallet reads every window of a range of up to 32, and the only marked sync had such a range. **That fix passes the old scenario, but does not apply to a sync after more than 109 s.**

No single connection of `b0d03c3` matched a pattern in a late sync or a restore, where those of 0.2.0 did. All connections of the command together still match. Banks can group those only by time, among other
wallets' reads, which the load does not make. [The open bug](bugs/fixed/paid-request-marks-sync.md#what-stays-open) calculates what remains of it then.

### Suspicions from an earlier check

| Suspicion | Question or rule |
|---|---|
| Connections close when the payment starts | The close of each kind of connection is an event of the timing rule. |
| The merges of a round share an anchor | `pay with merges`: 300 candidates in 0.2.0 (7 of 7), and 15,000 in `b0d03c3` |
| `pay` reads the previous payment's window and the cohort, after a pause or a slow bank | `pay after a freeze`, and `pay after a killed first pay`. On the overloaded machine, 4 of 6 payments of `b0d03c3` still made both reads, in separate sessions with delays. |
| `pay` sends its freeze version just before the payment | `pay after a freeze`. The workload has a freeze every minute. |
| A restore's shortest directory shows the age of a payment | `restore after pay`, and the rule of the shortest lookup |
| The lookup after an interrupted first payment starts at the registration | `pay after a killed first pay` |
| A wallet pays itself directly after it finds a payment to its bare address | `receive`. The same after `sync --scan` is not run, because each scan would download about 1 GB. |
| A withdrawal names the home bank | Not run. It is public, and leaves a seventh of the accounts. |
| A wrong clock, banks that age an anchor by lying, the first command after 0.1.0, and the mode of a QR file | Not run. The observer has one build, one clock and honest answers, and sees no files. |

## Both builds with all rules

The whole observer found 17 leaks in 0.2.0, and the same four in `90c1b31` and `0ec724e`. The table below has the first and the last run. A compiler and a test cluster ran beside the last 35 s of the run of 0.2.0, which includes its scoring.
Two timing rules of `0ec724e` gave sets of about 9,000, which 12 and 14 trials cannot tell from 10,000. They gave 15,000 and more in `90c1b31`.

One run for each build, each on an otherwise idle machine with 32 cores. Cells have the set size and the hits. Leaks are bold.

| Command | Subject | 0.2.0 | `0ec724e` |
|---|---|--:|--:|
| README's `pay` | The payment, by time | 15,789 (19 of 20) | 15,750 (4 of 21) |
| README's `pay` | Registration or deposit | 16,325 (2 of 4) | 151,075 (14 of 14) |
| README's `sync` | Received payment | 11,566 (16 of 16) | 101,431 (16 of 16) |
| `register` | Registration or deposit | 7,223 (17 of 19) | 17,583 (12 of 18) |
| `sync` after a deposit | Registration or deposit | 2,948 (11 of 13) | 139,870 (13 of 13) |
| `sync`, then `pay` | The payment, by time | 18,000 (10 of 12) | 9,000 (8 of 12) |
| First `pay` | Registration or deposit | 32,862 (1 of 16) | No hit |
| Second `pay` | Previous payment | No hit | No hit |
| `sync` | Sent payment | 360,634 (18 of 18) | 503,196 (17 of 17) |
| `sync` | Two received payments | 9,592 (15 of 15) | 44,054 (19 of 19) |
| `sync` in a loop | Received payment | **2,640** (14 of 14) | 43,313 (14 of 14) |
| `receive` | Received payment | 14,716 (17 of 17) | 60,515 (23 of 23) |
| `restore` | Sent payments | 5,569 (19 of 19) | 31,147 (24 of 24) |
| `restore` | Registration or deposit | 278,408 (20 of 20) | 469,758 (23 of 24) |
| `sync` | The issuer's sync, by paying its request | **2,325** (17 of 17) | 10,001 (23 of 23) |
| `pay --batch` | The next payment, by time | **329** (21 of 23) | 12,545 (11 of 23) |
| `serve` | Sale | **562** (8 of 8) | 27,431 (10 of 18) |
| `pay` with merges, `receive` | The next merge or payment, by time: the least of four | **300** (23 of 23) | 13,800 (10 of 23) |
| `pay` after a kill, a freeze or a restore | The payment, by time: the least of three | **420** (10 of 14) | 9,333 (9 of 14) |
| `pay` after a kill or a freeze, `restore` after `pay` | Earlier notes: the least of four | 11,867 (15 of 15) | 95,275 (11 of 17) |
| Late `sync` | Three received payments | 10,240 (15 of 15) | 30,853 (16 of 22) |
| Late `sync` | The issuer's sync, by all connections | **7** (15 of 15) | **207** (9 of 22) |
| Late `sync` | The issuer's sync, by one connection | **7** (15 of 15) | No hit |
| `restore` | The issuer's restore, by all connections | **3** (11 of 11) | **286** (16 of 24) |
| `restore` | The issuer's restore, by one connection | **3** (11 of 11) | **632** (6 of 24) |
| `restore` | The payer's restore, by all connections | **23** (19 of 19) | **1,121** (6 of 24) |
| `restore` | The payer's restore, by one connection | **23** (19 of 19) | No hit |

A pattern with 10,001 means that the wallet read its whole period, which shows nothing.
