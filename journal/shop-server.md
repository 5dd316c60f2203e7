# A long-running wallet for shops

## Problem

A shop must issue requests, report payments and pay refunds at 100 sales/s, through crashes and from old copies. The first design kept the first circuit's wallet off the path
of a sale: it reserved requests with payments to itself, ran a second wallet as a monitor, and merged notes in pairs. It absorbed under 2 sales/s, and sold nothing during a restore.
With account states and mailboxes the shop is a database and three tasks around one `Wallet`.

## Requests

A request is random, and is stored only in the shop's database, in one transaction. Storing it in the wallet too would cost a second transaction, and would make the wallet look up
every request of the last 48 hours, paid or not. The payer's secret hint names the request instead. For a payer of an earlier release, which sends no hint, the shop matches the output's tag.
Requests that earlier releases issued have no such column, so each start gives the unpaid ones to the wallet.

## From a receipt to `paid`

The wallet stores the payment and an event of its feed in one transaction. The shop copies the event in a second one, and answers the waiting calls before that one is synced,
because each start copies the feed again before it serves. Leaving the second transaction unsynced would be simpler, but after a power loss a reordered write looks like a damaged log.

## The order of the list

A till's cursor must mean the same in every copy of the shop, so the list must be in ledger order. Receipts arrive in any order, and both hosts can lose one.

| Option | Result |
|---|---|
| List in the order of arrival | A restore finds the payments in another order, so a till misses or repeats some. |
| Hold a payment until the notices before it are resolved | It lists within a second, but a payment whose notice both hosts lose is out of order. |
| Download all outputs | It covers bare addresses too, at 3.7 MB/s for each shop at 8,000 payments/s (calculated). |
| List up to the end of the last search for the unpaid requests | Chosen. The shop needs that search anyway, since it cannot tell that a host drops messages. The list lags by up to 5 s, as the monitor did. |

The search fixes its end before it lists the tags, so one cursor serves all requests. Its cost follows the unpaid requests of the last 48 hours, and not the sales.
`completes_request` is assigned when a payment is listed, so it is also the same in every copy.

## Refunds

A refund is an ordinary named payment, of which [the ledger enforces both keys](wallet-copies.md). At first it enforced only one, and a refund exchanged the two so that this was its name.

The limit counts the refunds that the feed has reported. A refund that a lost copy had submitted could commit after that check, so the shop first [revokes](wallet-copies.md#the-payments-of-a-lost-copy) such payments.

Sweeps have their own threads, at a lower priority. In one queue with them, a refund's proof waited behind up to 64 sweeps.

## Backup

Each update copies the shop's database and then the wallet's records, and replaces them in the opposite order. The records therefore have the event at the database's feed cursor, and a
start from the backup does not copy the whole feed again. Both copies are complete, so their interval grows with the history while their share of the time stays at a tenth.

## Measurements

`tools/measure-wallet/measure-wallet shop` measures the targets. These figures are from one short run of its test in the development profile, with 400 sales at 20 sales/s, on an AMD EPYC
(Zen 5, with AVX-512 IFMA) whose 32 virtual cores were shared with other builds at a load average near 800. The times are therefore upper bounds, and the rate of 100 sales/s is not verified.

| Figure | Result |
|---|--:|
| CPU time for one sale, nearly all for its sixteenth of a sweep | 132 ms |
| From the certificate to `paid`, median | 88 ms |
| From a start to the first sale, from a backup that lacked all 400 | 0.6 s |
| From that start to the complete list | 2.2 s |
| A refund, median, while the proofs lacked processors | 5.8 s |

At that CPU time, 100 sales/s need 13 cores. Issuing a request takes one transaction, and reporting a receipt waits for one. Each transaction has three syncs, and concurrent calls share them.
