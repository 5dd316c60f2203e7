# A check of the fixes to the release's faults

A model that wrote none of the fixes tried variations of each kind of fault on seven local banks, with the commands,
Chromium, openpyxl, LibreOffice and `faketime`. This is a model's review and not an audit. Each figure is from one run.

## Faults that it found or closed

| Fault | Fix | Rejected |
|---|---|---|
| `Kasse 7 12` was credited after `Kasse 7/12`, because punctuation between digits counted and a space did not | The same letters and digits with the same account and amount are a conflict. A part of the deposit's id hashes them, so this survives a restore | Ignoring all punctuation, which refuses a bank's `12/3` after its `1/23` |
| An account that was unticked in a result was frozen after a reload or the browser's Back button | The page stores each change at once | A prompt on leaving, which every download would raise |
| A one-column list that ended in `unknown` had that row skipped | An adjacent cell of up to four words in the list's column is invalid, and a placeholder is never a heading | |
| After a restore, another spelling of a lost reference of 0.1.0 was credited again | New ids have a prefix. A lost deposit without it blocks its account and amount until an officer repeats its exact reference | Trying spellings against the hash, which cannot be complete |
| A restore renewed the makers' daily limits | Recovered deposits and payouts count against every maker, since the ledger names none | |

## The randomness of identity records

`r` was a hash of a secret, the account and the second of the newest block. It was secret, but did not depend on the record.
Two copies of one database that registered one account at the same ledger time would have published two records under one
keystream. Recovery also searched 3,600 seconds, and lost a registration that took longer to commit.

Hashing the record into `r` would prevent recovery. Now `r` is random, and the nonce of the proof of `r` is a hash of the
secret and the whole statement, as in EdDSA. The console solves `s = k + c·r` for `r`. The format and the verifier are
unchanged. P3 holds for other banks' customers: the secret yields only values of `r` that this console chose, and no share
of the escrow key is involved. A backup and its key do decrypt the bank's own later registrations. The model that made this
change is its only reviewer.

## Two changed tests

`deposits.rs` replaced adjacent sequence numbers with the bank's issuance total, which is as strict. In `bad_input.rs`, the
adjacent number had also shown that the payment did not commit twice, and its replacement did not. It now checks the entries
in between.

## What worked

| Kind | Variation and result |
|---|---|
| Unread responses | Four rounds of 20 connections with `HEAD`, `GET`, `OPTIONS` and pipelined HTTP/1.1 took a worker from 99 to 778 MB, with a budget of 512 MiB. Two rounds of 100 took another from 72 to 408 MB. A wallet synced during each |
| Connection limit | 18,000 concurrent clients with bodies of 4 s, against a limit of 16,384: all 40,000 requests got their answer |
| Readiness | A certificate that expires while the worker runs, and three stopped banks: not ready, with the cause |
| DNS names, broken links | All peers as `localhost`, and an order whose only path to bank 7 had two relays: it arrived and committed |
| Ids | Old copies that repeat a payment, a withdrawal and a payroll, with reissued requests or addresses: each paid once |
| Clocks | 3 days slow to 400 days fast for requests and payments, and 100 days either way for a restore: nothing lost or repeated |
| Tables | 19 payroll files and 12 target lists: every row was paid, refused or reported |
| Prompts | Numbered, CRLF, mistyped and doubled seed phrases, and one at the passphrase prompt: the shell's history stayed empty |
| Console | A payout with a paused worker and a restart, a restore, spellings, searches, overlapping orders, a withdrawal after four approvals, a court key that is unregistered, another court's or removed, and paused processes |

A first client for the connection limit lost a fifth of its requests. It opened thousands of connections before it completed
a request on any, so the worker closed them as idle.

## What remains

- A signed deposit never expires. If a restore loses one that a bank withholds, and its reference is then used with another
  amount or account, both can commit. The console cannot know of the first. It takes a ledger rule that accepts each deposit id once,
  which rule version 2 gained after this check.
- 0.1.0 recorded no batch name with a paid request. A reissued request for that batch looks like next month's, and is paid.
- In a list without a header, a first row such as `not known` passes for the header. It is listed as skipped.
- Not tried: a DNS name whose address changes, a slow disk, 100,000 customers, and the faults of consensus, storage and the benchmark.

## On separate machines

A model that wrote none of these fixes ran `a37ac67`, with the later change to request handlers, on four machines without AVX-512 IFMA at 3,000 payments/s.
The two runs had 1,262,992 and 316,060 payments. All were certified, with no violation.

| Variation | Result |
|---|---|
| One bank's disk is limited to 10 operations/s | Its validator and worker were `not_ready`, and `ready` without the limit. The message listed general causes and not the disk, because the bank had fallen behind |
| That bank moves to another machine with an empty disk, and its name still resolves to the old one | All four processes were `not_ready`, and said that no bank reaches them |
| The name then changes in the other machines' hosts files | All four were `ready` 2 s later, with no restart |
| A payment to a bare address, among 2.7 million outputs | Refused, with both alternatives. A default `sync` found a payment to a request after 200,000 further outputs |
| An unfreeze of a queued freeze, and of an unfreeze | The console refused both, so only the store's test reaches a queued unfreeze. The lifted account paid, and the frozen one could not |

The second run had two freezes a second apart, a p99 of 1.8 s, and 125,073 `disconnected` requests. The two workers whose metrics were read had evicted no connection.

One cluster test failed to open a console's database. SQLite runs SQLCipher's initialization after it releases its own lock, so a second thread's
`PRAGMA key` can come too early. This was found in the source, and was not reproduced on purpose.
