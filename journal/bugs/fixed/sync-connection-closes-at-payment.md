# A sync's connections closed when the payment started

Status: fixed

A model testing privacy logged when connections close. In 10 of 10 trials the sync's connections closed within milliseconds of the payment's first connection, which undid the random delay between them.

The wallet kept two sessions, replaced them after the delay, and had a separate call for each delay. Several leaks came from a call that was missing or misplaced.

`wallet/session.rs` now holds the rule. A wallet has one session, which it closes after the last request and before any delay. Every later session waits, unless the ledger is known to be quiet.
"Later" now means within 30 s instead of 5, which covers a shop's pause of 10 s.

The cost on a busy ledger is 2.25 s on average for each session. The README's first `pay` has three delays: before its sync, its download of the proving key, and its payment.

Two runs of each command at 857 payments/s, in the development profile on 32 cores at a load average of 271, took these times:

| Command | Seconds |
|---|--:|
| A new wallet's first `pay`, with its sync, scan and download | 24 and 28 |
| `pay` directly after a sync | 4.1 and 4.6 |
| A batch of two rows | 7.8 and 10.7 |
| A withdrawal that merges twelve deposits | 29 and 32 |
| A shop's report of a sale | 4.0 and 6.7 |
| A restore with four payments | 19 and 21 |

`closes_each_session_after_its_last_request` shows it. The original script, at 1,200 payments/s of ledger time, now pairs 0 of 7 delayed payments.
