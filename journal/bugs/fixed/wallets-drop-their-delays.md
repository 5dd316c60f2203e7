# Wallets dropped their delays below 730 payments/s, and after a stall

Status: fixed

Models reading the journal and the known issues found it, and a model testing privacy showed a third form with `short_stall_lets_relay_link_waiting_payee`: three banks paused for 2 s while six `request --wait` started, and the
relay then saw each long poll end 2 to 52 ms after the payer's receipt.

## Cause

There were two predicates. The delays used the entries of 4.5 s, so a stall of that length counted as quiet, and so did 700 payments/s, where the delay hides a payment among 3,150. The listener compared two contexts 200 ms apart, took
equal ones for a quiet ledger, and kept that result for ten minutes.

## Fix

`SharedNetwork::is_ledger_quiet` is the only predicate, for delays, polls and the shop's search. It needs proof: fewer than 300 entries since a checkpoint that is at least five minutes older, and at least half of an idle ledger's blocks in
between. A ledger with fewer than 300 entries in total is quiet too. The listener decides before each poll, with a new context if the last one was quiet. After a failed periodic read it also waits 4 s, because a relay that drops
responses has seen their sizes.

| Option | Decision |
|---|---|
| Nine entries in 4.5 s | The same rate, but a wallet's own registration, deposit and opening nearly reach it, and two faulty leaders can cause so short a gap |
| No predicate | Every command of a new or a test ledger would take 2.25 s longer for each operation, and hide nothing |
| 300 entries in five minutes | Chosen. The first 300 entries after five nearly idle minutes have no delay |

## Cost

From 1 to 730 entries/s, an operation within 4.5 s of a sync or of the previous operation now waits 2.25 s on average, `request --wait` reports 2 s later, and a shop searches every 5 s instead of every 0.5 s.
A payer who has been idle for 4.5 s waits for nothing. That needed one exception. Below 256 entries/s, a wallet does not wait for the neighbors of its new state, so nearly every payment completes a path at the banks, and a delay after
that read would have hit every payer. A read that all payers make marks none, so it has no delay if the wallet has a part of the path. It shows a cover of at least 10,000 operations, which the threat model now says.

At 60 other payments/s, nine `pay` commands that each followed 5 s of idleness took 0.5 to 0.9 s, and four that followed each other took 2.2 to 3.4 s. That was a development build with real proofs, on 32 cores at a load average of 170.

## Tests

The unit tests in `septet-wallet-network/src/activity.rs`, and `waits_without_long_polls_after_recent_payments`. The original case takes over a minute at 900 payments/s, so it is not in `tests/cases`.
