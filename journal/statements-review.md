# Review of the fixes to statements and seizures in 0.5.0

A model that had not written [these fixes](statement-accounting.md) read them and tried to break them. This is no audit.

## Finds

| Bug | Kind |
|---|---|
| [A seizure raised a statement's lower bounds](bugs/fixed/seizure-raises-opening-balance.md) | Regression, fixed |
| [An interrupted payment stopped a frozen wallet's sweeps](bugs/fixed/interrupted-payment-stops-frozen-sweeps.md) | Remainder, fixed |

A comment also claimed 2^190 hashes for a point that decrypts a false balance. An owner who chooses its state's `r` can search for a collision with about 2^95, which is still infeasible.

The wallet model passed 120 seeds with the second fix, and 90 in a temporary variant in which a sync follows every freeze.

## Attempts that failed

| Attempt | Method | Why it failed |
|---|---|---|
| Count a note that the first circuit has spent | Reading, and a run on a ledger of 0.3.0 | A flagged account's notes count only from its hold or the retirement on. The run seized the 30.00 that followed the hold, and not the earlier 100.00. |
| Count a note beyond the read limit | Reading | Notes and transfers count only from the start of the range that was read. |
| Seize after a lift, an expiry, another seizure or a lost block | Reading | The version or the inquiry id differs. A seizure never reads `caught_amounts`, which only reports use. |
| Forge a bundle's balances with two banks | Reading both verifiers | Anyone can strip the signatures and change balances, but both then call them unconfirmed. The operations stay attested by five banks. |
| Seize under a hold of 0.4.0 | A run | After the upgrade and a balance order, a seizure of 100.01 was refused, and one of the unabsorbed 100.00 committed. |

## Changed tests

- `verify_against_model` derives the opening balance from the exact rows and the exact closing balance, so it is still exact. It also checks the order of the rows.
- Its ledger now retires the first circuit, so no test had a row of earlier funds. The first find was in that code, and its test has such rows.
- The hold tests only gained a balance order, and checks that nothing is known before it. `statement_rules.py` now also requires unabsorbed deposits and proceeds.

One run of the history check, before the two fixes, violated none of 103 rules and detected all 61 applicable seeded violations. It had 100 s of load with `--rate 0 --episodes minority`, three payers and two debtors, in a debug build.
It committed 8 holds, 7 balance orders, 5 lifts, 4 seizures and 6 statements.

## Not tried

A balance order reads each account's operations since its first deposit, even if that was absorbed long ago. Nobody has measured that with an archive. Neither has anyone run two concurrent downloads of an unconfirmed bundle, which both collect it again.
