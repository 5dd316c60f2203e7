# A review of the fixes in 0.5.0 to payments and the shop

A model that had not written them read the changes to [a payment's lifetime](payment-lifetime.md), payrolls, the shop's failures and tokens, and the bindings. This is no audit.

| Find | Result |
|---|---|
| A reissued request [renewed the first request's payment](bugs/fixed/reissued-request-renews-first-request.md) | A regression, fixed |
| An old copy [paid a renewed payment after its failure](bugs/fixed/old-copy-pays-renewed-payment.md) | A remainder, fixed |
| An unnamed payment that is [killed in its exit](bugs/open/pay-killed-in-its-exit.md) is paid again by its repetition | A remainder, open |
| `septet demo` failed in its last step with `pending`, because its payer has seen a copy that could still have an attempt | A regression. The answer is true, so the demonstration now revokes those attempts before the freeze |
| Deleting a token [no longer stops the transfers](bugs/fixed/deleted-token-keeps-its-transfers.md) that it has started during a freeze | A regression, fixed |

## What held

Each of these ran once, on the real programs.

- On a ledger busy enough for random delays: 10 killed payments, which were unnamed or were repeated with a reissued request, a payroll that was killed five times, and syncs of copies from those moments. Each was paid once.
- A shop was killed and replaced by a copy 10 times, with a refund, a withdrawal and an uncovered withdrawal in flight, and a deposit in between. No transfer changed a final status.
- A shop of 0.4.0 with three pending transfers and a backup directory, and a wallet with a pending payment, completed them after the upgrade. That backup then left the failed transfer failed.
- A shop whose hold exceeds its balance recorded the marker of a failed withdrawal.
- A backup of 0.3.0 with a pending payment paid nothing 31 days later.

The changed tests of the wallet's faults, freezes, old copies and ids are as strict as before, given that a frozen account now reports `pending` after a crash.

`satisfies_the_circuits_through_faults` had begun to fail when the random test gained restores from a snapshot: its only seed paid 8 ids, and it requires more than 10. Over 24 seeds the wallets paid 526 ids with those restores and 533 without, so only the draws had changed. It now runs that seed and the next two, and requires more than 30.

## Not tried

The bindings, the linked directories and the order of webhooks were only read, and no wallet ran with a clock that differs from the ledger's. A shop that can reach no relay and no bank when it starts, and has a receipt older than 10 s in its mailbox, may credit no newer receipt of that page either.
