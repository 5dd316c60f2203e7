# Private reads

**Problem.** A payment and its receipt took 24 requests and 21 connections, and those reads were where privacy leaked:
a leaf tile could name an account, a bucket hid a tag among 16 outputs, and a cohort had 1,500 accounts. Each leak had its own
special case, and two colluding banks defeated the division of banks that most of them relied on. Calculated figures assume
25 million accounts, 3,000 payments/s, three syncs a day and one deposit per account and month. [Unlinkable reads](unlinkable-reads.md) later replaced the context's
window and the tags' prefixes.

## What a wallet needs

| Need | Secret that a plain request shows |
|---|---|
| The nodes that its old paths have gained | Where its notes are, and so its previous payment |
| The positions of its tags | The tags |
| The notes at those positions, with paths | The payments that it received |
| Its registration and deposits | The account |

## Options

| Option | Outcome (calculated unless noted) |
|---|---|
| Only data common to all wallets, in tiers | A path that is complete to height 6 still needs 4 MB of common nodes a day later. Completing more means waiting for minutes after each payment. |
| Wait after a payment until its leaf tile is full, then fetch the rest in the clear | 43 ms at 3,000/s, but never on a quiet ledger, so a second mechanism is needed. A bank that answers early marks the wallet's next payment. |
| The home bank delivers registrations and deposits | The cheapest: one row. But the request names the account, and the same sync asks for received payments. Not built, because no cost can outweigh that. |
| Deposits by window, like payments | A window has 27 deposits, and only one account has notes in two given windows. A first sync would name it. |
| Shamir shares, so that any three answers suffice | Needs field arithmetic in the scan. Giving a silent bank's XOR share to a spare bank is as fast. |
| **XOR shares for three banks, over tables that a request names** | One mechanism for all four needs. |

Three ideas keep it small:

- All of a wallet's paths are complete at one note count. Whatever they gain later lies on the path of the last note of that
  count, so a payment reads one path, whatever it spends.
- The XOR of many Merkle paths needs each group of siblings at most once, so a bank scans a window once, not once per path.
- After a payment, the banks that settled it return the position of its change. They know the payment already.

## Integrity

A bank can add any error to the XOR. The first idea was a checksum in each row. A bank that guesses the row can replace both, which
succeeds half of the time in a table of two rows, and hides a payment. Each table now has a hash tree whose root three banks
must agree on, and the row's path travels inside the XOR. A failure does not say which of three banks lied, so the wallet next asks the
three that avoid the most pairs which could explain all failures so far. Two liars cost 2.5 attempts on average, and at most 5 (all 21 pairs enumerated).

## What a range costs

A lookup scans at most 262,144 keys, so a range of `R` outputs shows `log2(R / 262,144)` bits of the tag. The read that
follows shows a window of 16,384. Together they leave `2^32 / R` candidates: all 16,384 for up to 44 s of traffic, 200 for an hour, and
25 for eight hours. The product of the two scans is what buys candidates, so 10,000 after eight hours would take 50 MB per scan. The
release left 1 (a bucket and a tile). Batching many wallets' shares into one pass over all keys would remove the prefix: 340 MB per pass.

A wrong guess: with private lookups, every sync could check the unspent change tags and so detect an old copy of the wallet. But a 10-bit
prefix of the next payment's tag ties that payment to the sync's cohort, and two such ties shrink the candidates for the
previous payment from 8,000 to 25. A sync checks them only without a prefix, or for an hour after a restore.

## Paying once from an old copy

Looking up every change tag before a payment with an id costs round trips and the prefix above. Instead every round that pays spends the
oldest flagged note. If another copy has paid anything since, that note is spent, and the ledger itself refuses the repetition. A batch
first runs that one payment alone.

## Payments to a bare address

No lookup can find them privately, and scanning takes 1.5 MB for each second of traffic. A scan limit per sync fails for a payee that
is offline while the ledger gets busy. The rule is therefore a position: every wallet scans the first 65,536 outputs once, and
`pay` refuses a bare address near or beyond that, unless it writes a receipt.

## Cohorts

Registrations and deposits are read from a table of a cohort, with as many rows as its busiest member needs. The first version took the
prefix length from `2 × entries − notes`, an upper bound of the public notes. That was wrong: consoles add an entry every minute, so after a year a
ledger of 100 accounts would have had 32 cohorts. The length now comes from the distinct keys in one fixed bucket of 1 in 1,856 accounts.

Reading only the newest page unless an older one has a note of the wallet was dropped: a key has 24 bits, so nearly every new wallet of a
large ledger finds a false match there. A first sync reads all pages: about 340 for each year (calculated).

## Anchors

Change is spendable from the next anchor. An anchor in every block would have made the list of live anchors 100 times as long, and it is copied
on each change. One every 100 ms makes it 1.4 MB for an hour. An idle ledger still makes one block a second, so a payment that commits within the same
100 ms as an earlier block waits for that.

## What still shows

A context names the window of the wallet's last activity, so it shows that activity's age. About 1% of payments follow within a minute (calculated
for independent arrivals), which is little cover for a batch or a script. A decoy window with the real read on other connections was not built: a
decoy that does not match the population's ages marks its wallet, and the real read would still show its time.

## Measurements

Requests and bodies, from `bounds_requests_and_bytes_on_a_large_ledger`: a million notes, HTTP headers and the two cancelled backup submissions excluded. The
release's figures are downloads only, and were measured on another ledger.

| | Release | Now |
|---|---|---|
| `pay` | 11 to 14 reads, 8 to 12 connections, 55 to 85 kB | 3 reads before the submission and 3 after, 3 banks, 9 kB |
| `sync` that finds one payment | 12 to 20 reads, 13 to 17 connections, 47 to 114 kB | 12 reads in 4 round trips, 3 connections, 23 kB |

Together they miss the aim of 25 kB by 7 kB. Over HTTP/1.1, which a URL without TLS gets, cancelling a backup closes its connection, so the last read can open two more.

A whole `wallet pay` with a real proof, from `measure_payments`: release build without link-time optimization, an otherwise idle 32-core machine without IFMA, loopback,
an idle ledger, three runs of 21 payments. The release took 0.23 s on a faster machine, 0.97 s with one bank paused, 5.2 s with that through a proxy, and 0.7 to 1.0 s
right after another payment.

| Seconds | Medians | Worst p90 | Worst |
|---|---|--:|--:|
| 0.3 s apart | 0.31 to 0.33 | 0.83 | 0.85 |
| Consecutive | 0.32 to 0.33 | 0.36 | 1.20 |
| Through a SOCKS5 proxy | 0.32 to 0.33 | 0.36 | 0.82 |
| Two banks paused | 0.32 to 0.33 | 0.36 | 0.98 |
| Both | 0.32 to 0.34 | 0.36 | 0.85 |

Replacing a silent bank costs nothing here, probably because it overlaps with reading the proving key. The slow payments match the wait for an idle ledger's next
block, described under [Anchors](#anchors). An empty block 100 ms after one with notes should remove them, and was not tried. On a machine with a load average near
100, in the development profile, two paused banks added 0.12 to 0.26 s to the median. Lying banks were tested for correctness, and not timed.

A worker's computations, from `measure_reads`, as the least of 50 runs on that idle machine:

| Computation | Time |
|---|--:|
| One path of a cached window | 47 µs |
| One entry of a cached window | 170 µs |
| One tag among 16,384 keys | 0.7 ms |
| One tag among 262,144 keys | 6.1 ms |
| Hashing an uncached window | 193 ms, or 18 ms on the loaded machine with IFMA |

The last two rows decide a bank's capacity, which was not measured under load. At 25 million wallets, each open request per wallet costs a bank 2.3 cores
(calculated), besides the validator's scan of the tag index. A window misses the cache if a wallet was inactive for longer than the cache reaches. Storing the
tree's nodes of heights 1 to 3 would remove that hashing for a third more tile storage. An uncached window of `Notes` also reads 8,192 payments.

## What a bank needed while all wallets synced by private reads

For 8,000 payments/s and 25 million wallets that look up two tags and receive one payment in each of three syncs a day, a bank needs these cores besides those of
settlement. They are calculated from the costs in the [operator's guide](../docs/operator-guide.md#size-a-bank) and from runs at lower rates, and leave out deposits.

| Work at one bank | Cores |
|---|--:|
| 7,200 connections/s with their small reads | 12 |
| 3,800 contexts/s | 2 |
| 12,000 lookups/s in 16 directories | 3 to 5 |
| 370 notes/s | 0.2 from the cache, and about 100 without it |

## The schedule of retries

A wallet asks three random banks for the reads of one session, and keeps to those that answer. If the first of them took time `t`, the **straggler delay** is 40 ms, a quarter of `t`,
and the part of `t` above 250 ms.

| Event | Next step |
|---|---|
| A bank fails, or a session's first handshake is done and another is not after the straggler delay | The wallet connects to two more banks, and sends them nothing yet. |
| The first three answers to a context, a status or a change do not combine | Each group of three among the other four banks gets new shares, in parallel. |
| One bank has answered, and another has not after the straggler delay | Two more banks get the missing shares. A large table extends the delay. Each further bank is asked after twice the previous wait. |
| A bank returns an error | Another bank gets its share. |
| No bank has answered after 2 s | One more bank is asked. |
| A bank is sending its answer | At most three banks are asked at a time. |
| Three banks are `overloaded` or `unavailable` | The wallet waits 1, 2 and then 4 s, times a random factor of 0.5 to 1.5. |
| After 2 s every bank has been asked, and fewer than three that have not failed hold a missing share | New shares go first to the banks that have answered. A further restart waits while a bank is sending. |
| Three answers have had different roots, as when banks lag | The read counts only answers with equal roots, and asks further banks until three agree. Those get new shares if two hold the same. |
| The answers do not combine | New shares go to the three banks that avoid the most pairs of banks which could have caused every failure so far. |

## What one read costs a worker

Workers answer private reads on at most half of their threads, and a bank takes part in 3 of 7. A restore adds cached directories of 58 MB each.

| Read | Processor time at a worker |
|---|--:|
| A context, or one cached window of notes | 0.5 ms |
| One key in one cached directory of 100 MB, which covers 47 minutes at 3,000 payments/s | 12 ms alone, and 0.3 to 0.4 ms each in a pass for 256 keys |
| A window that is not in the cache | Up to 0.3 s, with its validator, and 0.2 s more without AVX-512 IFMA |
| A directory that is not in the cache | 1.1 to 1.6 s |

The figures are of `cargo test --release -p septet-api --test read_costs -- --ignored --nocapture` on an idle AMD EPYC. Those of a directory and of an uncached window
are of the development profile on a loaded one. One pass answers all wallets that wait for a directory, and passes take at most a quarter of a worker's threads.
