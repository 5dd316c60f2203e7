# Hiding the account in a wallet's requests

[Private reads](private-reads.md) have replaced the requests described here.

**Problem.** Two banks that correlate requests by time could attribute a restored history, or a sync's lookups, to the
account. Calculated figures assume 25 million accounts, 3,000 payments/s, one deposit per account and month, and a ledger
that is a year old. The deposit rate is a guess.

## What named the account

| Request | Accounts that could have sent it |
|---|--:|
| The leaf tile of an unspent registration or deposit | 1 or 2 |
| Its next tile, with 8 bits of the tag | 1 or 2 |
| The seven buckets with which `restore` searched for the home bank | 1 |
| The account's bucket in a restore or a first sync: 16 bits, and more every year | 380 |
| That bucket in a daily sync: 8 bits | 98,000 |
| A freeze shard, at a million frozen accounts | 1/64 of any of these |
| The start of the range in which a restore looked for the first payment | Those of a similar age |

The search for the home bank was not a known leak. A registration publishes the account key, so a bank can compute all
seven tags of every customer, and seven prefixes have at least 56 bits. Two suspicions were wrong: the wallet fetched no
certificate of a public note, and no tile of a spent one.

## Options

Only the last was built.

| Option | Outcome (calculated) |
|---|---|
| Fetch the tile only when paying | Puts the account beside the submission, for one bank to see |
| Cap the tag at 8 bits | A restore takes 1 GB, and the tile still names the account |
| Paths of every entry of an 8-bit bucket | 3,200 paths a day: 55 MB of tiles, or 1.3 million hashes at a bank for each wallet |
| 31 random decoy tiles for each note | 0.8 MB, but the sets of a registration and a deposit have one account in common |
| Three-bank XOR retrieval among 1,024 notes | Each anonymous query reads 25 MB at each bank. A false answer names no bank, so a wallet may try 26 of the 35 triples. The query still shows that one of these notes is the wallet's. |
| **Tiles of a whole cohort, in every sync** | 1,700 accounts. 55 notes and 1.2 MB a day, against 2.7 MB for the 8-bit bucket. No new endpoint. |

A cohort's requests depend on its prefix and on the range, and not on the wallet's notes, so repeated syncs have no
intersection to take. The exception is an unspent note behind more than 1,024 newer ones, because all paths of a year would
take 420 MB. Smaller changes closed the other rows:

- The seed phrase encodes the home bank, which also removes the failover of a restore that did not know that bank.
- The account tag starts with the freeze shard's index, so the shard's bits are among the cohort's.
- A restore looks for the first payment from position 0.
- A bank serves a range with few public notes in one page, since a small ledger's cohort has no tag bits.

## Cost

`cargo test -p septet --test wallet -- --ignored --nocapture measure_cohort`, in the development profile over loopback,
with simulated payments. The 32-core machine was loaded by builds, and the three old runs preceded the three new ones, so
the times are rough. About every second public note had a leaf tile of its own.

| | Before | After |
|---|--:|--:|
| Sync over 50 public notes of others and 6,400 payments | 26 kB, 0.10 to 0.14 s | 218 kB, 0.14 to 0.15 s |
| Sync over 1,000 and 128,000 | 24 kB, 0.09 to 0.11 s | 4.8 MB, 0.67 to 0.98 s |
| Restore by tags after the first | 1.2 MB, 0.22 to 0.24 s | 1.4 MB, 0.20 to 0.26 s |
| Restore by tags after both | 0.9 MB, 0.17 to 0.19 s | 5.6 MB, 0.70 to 0.99 s |

Full scale was not run. There, a restore or a new wallet's first sync takes 50 MB instead of 28 MB, and 17 MB more for each
further year instead of a logarithmic amount. Rounding the range's start multiplies a daily sync by up to three, as before.

## What is worse, and what remains

- A daily sync of a wallet with no public note showed 8 bits and now shows 14. A cohort four times as large would take
  four times the bytes.
- A cohort has a deposit every 26 minutes, and a sync every minute if each wallet syncs daily. A sync that follows a deposit
  within seconds is therefore probably the owner's. No choice of requests with a visible prefix removes that.
- A faulty bank can register accounts with chosen tags, which the limit of 14 bits bounds, or surround an old note with its
  own deposits, which nothing bounds.

`sends_the_same_account_requests_for_a_whole_cohort` records the syncs and restores of three accounts. The old wallet
sent three different sets of requests in each, and the new one sends one.

## Review

A model's read-only review of this design found eight defects. The figures are calculated.

| Defect | Change |
|---|---|
| One registration counts for every prefix length, so 2,048 reach 14 bits, not 15,000. Deposits of zero counted too. | Execution rejects a deposit of zero, and the docs say 2,048. |
| Selecting `k` older groups left 1,700 × 0.45^`k` accounts, so a saver was about unique. | Every group from the oldest selected one is fetched, at up to 420 MB for each year. The oldest group includes the remainder. |
| An account with 100,000 deposits gave its cohort 391 pages, and a timeout restarted them. | The wallet saves after 8 pages, and after 1,024 paths. |
| The sync inside `pay` left the cohort's paths to a later payment. | It fetches them. |
| With 50,000 deposits among 10^9 outputs, an 8-bit prefix took about 10,000 nearly empty pages. | A bank halves the page until its public notes are few enough. |
| The wallet file and the store's tags changed under the same versions. | They are at versions 2 and 3. |
| A restore for the wrong bank printed a zero balance and left a wallet. | It prints only the error, and deletes the file. |
| The docs said that a wallet never asks for its own public notes. | They say that `pay` fetches an input's incomplete tiles. |

One busy account can still fill a group, which exposes another account's old unspent note in it. The costs under
[Cost](#cost) were measured before these changes.

## Review of those changes

Another model, which had not written the wallet, read these changes and the request schedule against the docs. The findings
are model-labelled, and this was no audit. It found no way to lose money, and three defects. Each test failed without its fix.

| Defect | Change | Test |
|---|---|---|
| `pay` kept the anchor from before its sync. An account bank that delayed the cohort's tiles could recognize the payment by that old anchor, however many others paid. | The anchor comes from a status that is at most a second old, after the cohort's paths. | `selects_the_anchor_after_fetching_cohort_paths` |
| A restore that began in a batch's lookup or after `spent_nullifier` still left the cohort's paths to a later payment. | Every lookup that includes the account tag fetches them. | `fetches_cohort_paths_when_a_payment_starts_a_restore` |
| Two faulty banks and one that lagged could end a restore at an outdated checkpoint, if no other answered in 2 s. By the code, later syncs then count notes that were spent since, until a payment is rejected. | A restore accepts an outdated checkpoint only after five answers. Refusing it always would have disabled restores under a wrong clock. | `handles_silent_overloaded_and_outdated_banks` |

A fourth suspicion was wrong: `request` does not loop after a restore on a ledger with no escrow key, but fails with `not_registered`.

The page loop and the sync both counted a cohort's registrations. A step now fetches one page, so only the sync counts, and
it saves every second instead of every 8 pages. A slow connection pays up to one status request for each page. That was not measured.

Three leaks were missing from the docs, and are now stated there but not closed:

- Groups are counted from the newest note, so overlapping syncs can narrow an old note's position below one group.
- If a sync ends without an input's path, `pay` fetches the cohort's paths before it proves.
- The range of a change tag's bucket shows the approximate age of the first input.

Also left: a restore can end at a checkpoint that is up to 30 seconds old, and so miss a payment that the old copy made in
that time, until `sync --full` or a rejected payment. A bucket of payments saves no progress between its pages, so whoever
fills one with payments can make it slow.

Not checked: anything through Tor or at full scale, the calculated figures, an interrupted fetch of more than 1,024 paths
on running banks, a bank's cost of serving a page, and the planner, note encryption and freeze tree.

A third model read these fixes and found no defect in them (model-labelled); `restores_public_notes_after_the_cohort_splits`
keeps its assertions, but can now resume before the prefix grows instead of after. One gap remained: a restore that began
during a lookup kept that lookup's status of three answers, and so could end at an outdated checkpoint. It now replaces an
outdated status once, under the rule of five answers, which `handles_silent_overloaded_and_outdated_banks` tests with an
old copy of the wallet file.
