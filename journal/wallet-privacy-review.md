# A review of the fixes to wallets' privacy

A model that had not written them read the delays, the predicate for a quiet ledger, the restore, the tiles, the choice of relays and the freeze version, and ran a devnet with a proxy in front of one host. This is no audit.

It linked a payer to a payee in two ways, and fixed both:

- [A shop's repeated receipt followed its syncs](bugs/fixed/shop-repeats-a-receipt-in-step-with-its-syncs.md).
- [A host used up the delay after a sync](bugs/fixed/host-outlasts-the-delay-with-a-snapshot.md).

It only read [four further marks](bugs/open/faulty-service-marks-a-wallet.md), which are open. `is_ledger_slow` is a second predicate, which uses a mean rate and counts a stall as slow. The threat model now says what that shows.

## Ordinary commands

These times are from a development build at about 30 entries/s, on 32 cores at a load average of 170 or more. No command failed.

| Command | Result |
|---|---|
| Ten payments, each after 5 s of idleness | The notice followed the host's previous request within 0.8 s, so none showed a delay |
| A payroll of ten rows | 29 s |
| Three payments in a row, with both hosts down | 7 to 14 s each |
| A payroll of ten rows, with both hosts down | 42 s |

## Not done

It ran no attack as a relay or as two banks, no restore, and nothing at 3,000 payments/s. The changed tests of the hosts, the relays and the model looked as strict as before.

Five tests in `tests/wallet/deliveries.rs` failed once with these fixes, at a load average of 900. Their messages were lost, so the cause is unknown. All five passed in the next run.
