# Backup submissions at the bank

## Problem

With two banks down, p99 was 968 ms, because a wallet whose bank did not answer waited 750 ms before it asked another. A wallet
that sends to three banks at once needs no timeout, but three admissions would triple the verification.

## When a backup starts

| Option | Assessment |
|---|---|
| The wallet sends each backup after a delay | The delay must cover a whole commit and the wallet's round trip, which a proxy makes seconds long |
| The bank holds it until it has seen five acknowledgements of a batch with the payment | Workers would need each other's acknowledgements: six more messages per verifier call. Not built |
| The bank holds it until a batch with the payment has arrived, and then waits for that batch as it does for a retry | Chosen. It needs no message |

The price of the choice: an origin that sends a batch to the backups and never lets it commit delays the payment by 1.5 times the
usual latency instead of one hold. That origin does not know which banks hold backups, and if it sends to a leader, that leader lists the batch.

Three details keep backups cheap:

- **The hold grows with the bank's own latency to five acknowledgements.** Under overload a batch takes 800 ms, and a fixed hold
  would admit every copy just when verification is the bottleneck.
- **The lookup waits half a hold after the batch executes.** By then the wallet has its certificate and has cancelled the request.
- **Banks with unequal numbers of workers add their latency to the hold**, since the batch may reach another of their workers. The
  ledger check then answers without verification. Splitting every batch by the finest partition of any bank would have
  multiplied the batches of small banks.

## Health

The first idea was the time since a bank's last acknowledgement. A batch's calls are cancelled when it commits, so a distant honest bank
would never have counted, and an idle ledger has no acknowledgements. The link now records the first call after the last
response, cancelled or not. The list is a header, so the released body of `/v1/status` is unchanged.

## Oldest first after a stall

Blocks list batches by age, so it is enough to queue payments while there is no quorum, instead of refusing them. Two attempts failed
in the simulation before a returning bank got the old batches first:

| Attempt | Result |
|---|---|
| Each batch retries on its own 250 ms timer | A new payment committed before three older ones |
| The first acknowledgement wakes all retries | The new batch was that first one, so the older ones were still over 50 ms later |
| In addition, a new batch waits with them while three banks are absent | Chosen |

That ordered the ledger, but not what wallets saw. In `lost-quorum.toml` at 1,000/s, new payments were normal 1 s after the quorum's return, and
the oldest had their certificates 5.5 s after it, on an idle machine: those wallets were in their longest backoff. A backup now stays open for
3 s during a stall, and the wallet repeats one of them at once. A shorter backoff would have tripled the requests during the stall.

## Two entry banks that drop payments

One 7 s phase each at 1,500/s, with simulated proofs and 30 ms round trips, on one shared 32-core machine without AVX-512 IFMA. Banks 1
and 2 are the first choice of half of the wallets. No payment was refused. This is not measured at 8,000/s.

| Banks 1 and 2 | p50, ms | p99, ms |
|---|--:|--:|
| Honest | 123 | 180 |
| `dropped_payments` | 161 | 306 |

The difference at p99 is the two holds, 120 ms.
