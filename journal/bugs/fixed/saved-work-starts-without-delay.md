# A request followed another at a fixed time, and linked two people

Status: fixed

A model testing privacy found four forms at 900 payments/s.

| Case | What one party saw |
|---|---|
| `host_links_resumed_payment_to_payer` | A host: the notice of an interrupted payment, 148 to 370 ms after its payer's mailbox read, in 8 of 8 |
| `host_links_repeated_receipt_to_payer` | A host: a missed receipt within 12 ms of its payer's snapshot, in 6 of 6 |
| `relay_links_customer_to_shop` | A relay: the shop's request for a tile, 7 to 86 ms after the customer's receipt, in 10 of 10 |
| `shop_refunds_follow_each_other_without_delay` | Anyone: a refund's anchor within 583 ms of the previous refund's commit, in 9 of 9 |

## Cause

Only a new attempt drew a delay. Everything that was loaded, resumed or caused by a message was due at once, and the shop had a delay of 0.5 s for every purpose.

## Fix

Work is now delayed unless it continues a request that was. `Step::draw_start_time` gives the start of:

- every attempt and job that is loaded from the disk, counted from the first step, since a process starts with a mailbox read or with another payment;
- an attempt that has waited for a scan, which would otherwise start with the scan's last read;
- the receipt of a payment that a scan has found;
- a listener's search for the position of a new receipt. The sweep that the 16th note causes follows that search, and so needs no delay of its own.

The driver waits as long before it repeats a receipt at its second host. A sync now fetches the tiles of its notes beside a resumed payment instead of after it, and a listener's syncs keep their interval whenever the last one ended.
The shop has the default delay.

| Rejected | Why |
|---|---|
| Draw again after every access | A shop has an access for each sale, and would never start |
| No delay in a repeated `pay`, which reads no mailbox | The core cannot know what the process does next |
| A shop fetches its tiles directly from its own hosts | It would also hide the number of sales from a relay, but needs direct contexts, tiles and snapshots. The delay reaches the measure with two hosts. The threat model has the extent with more |
| A shop keeps 0.5 s after a read | A refund that a webhook causes would follow the receipt at a fixed time, and a host would name the customer |

## Cost

No request is added. A resumed payment, and a sync with a missed receipt, take 2.25 s longer on average. A shop reports `paid` as before, and can spend a sale 2.25 s later. Each operation of a refund waits 2.25 s instead of 0.25 s in a
busy shop. Sweeps have no delay.

## Tests

`tests/model/delays.rs` of `septet-account`, and `delays_the_second_copy_of_a_receipt` and `has_the_default_delay_in_a_shop`. The original cases each take over a minute at 900 payments/s, so they are not in `tests/cases`.
