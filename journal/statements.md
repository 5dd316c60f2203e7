# Statements by account and period

## The problem

A court orders "the payments of this account in March". A reveal order needs payment references, which only the suspect knows. The account circuits
already give every operation a tracing tag, and the first plan was two orders: one for the tracing keys `T`, and a reveal of what the recipient then finds.
That has two faults. Ten officers approve twice. And the approvers of the second order cannot tell whether its references belong to the account, unless they have `T` too.

## Who checks the second stage

| Option | Who learns `T` | Why not, or why |
|---|---|---|
| The recipient proves to each custodian in zero knowledge that an `R` is the account's | Only the recipients | It needs a new circuit and ceremony, and proves nothing about completeness. A court would have to prove and answer, so it could no longer just open a file. |
| Three recipient banks sign the list of targets | Only the recipients | Custodians would act on three signatures instead of their own check, one faulty recipient could block the order, and an order for the court alone has no recipient bank. |
| Every custodian gets `T` and traces on its own ledger | All seven banks | Chosen. A console sends no target at all, and the custodians' signatures of the trace are the attestation of completeness. |

The price is that every bank can link the traced operations. Every bank already sees the references of a reveal order, so a second order would have shown them the same links within the period.
What is new is the margin of a month on each side, and for a balance inquiry every month. Sealing `T` to custodians only was considered, and dropped: a faulty bank controls its own custodian.

## Which months

Tracing all months would make every statement complete, and would defeat the monthly keys. Tracing only the period's months loses the opening balance of a subaccount that is idle at
the start, and each payment that arrives on the last day and is absorbed on the next. One month on each side covers an ordinary user. The statement says when its balances may omit a subaccount.

A payment's date is that of the payment, not of its absorption. Dating by absorption would be simpler, but it decrypts the payer of a note from before the period.

## What authorizes a balance

The first idea was that a hold lets any bank ask for the balance at any later sequence number, so that an approver needs no further order. One faulty bank could then ask after
each of the debtor's operations and subtract. So an order opens a balance only at its own entry, and a later inquiry is a new order with five approvals.

This reverses the order of an approver's two reads: the sum is now older than the hold's state. A burn in between lowers `seized` but not the sum that the approver has, which would overstate
the headroom by the burned amount. The hold's record therefore keeps `seized` as of its version, and the entry of the last burn.

## A mistake that the design avoided

Execution judges a chunk of shares under the escrow key of the header's epoch. An honest bank's chunk under a monthly key would have failed that check, and been accepted as evidence against it.
Such a chunk therefore has the month's id in place of the ledger's, as its dealings do. A test submits an honest monthly chunk as evidence.

## The bundle

A reveal's bundle has each ciphertext with an inclusion path, about 2 kB a row. A statement's completeness rests on five signatures anyway, so its bundle has only the attested trace, and no rows.
The Python verifier thus needs neither the tags nor the encodings of deposits and seizures.

## Measurements

The measurements are ignored tests: `cargo test --release -p septet-custodian --test custodian -- --ignored --nocapture --test-threads 1 measure`.
Seven real custodians and the collector run in one process, on one store that stands in for all validators. One custodian is down.

These figures are of a build at optimization level 1 on an AMD EPYC (Zen 5, with AVX-512 IFMA), whose 32 cores other builds kept at a load above 200. They are only indicative.

| Case | Result |
|---|---|
| 30 accounts, 24 months and 54,670 payments, with one bank sending bad shares. Most entries are in an archive that takes 20 ms for each request. | 67.5 s from the order's commit, of which 5 s wait for the stopped bank. The target is 60 s. |
| Its bundle, with 115,981 rows and the bad shares | 104 MB, verified and compared with the model in 16 s |
| The balances of 2,700 accounts over 24 months | 72 s, so about 12 minutes for 27,000. Each tracer computes and looks up 4.1 million tags, nearly all of unused subaccounts. |

A release build of `6cebbaa4` on 32 Zen 3 cores [meets the target](earlier-figures.md#statements-holds-and-deposits). It verified the bundle in 4.8 and 5.1 s, and the 2,700 balances took 35 s in one run.

The first case flatters the archive. Its ledger has no other traffic, so neighbouring entries share a request, and all banks share one cache. On a busy ledger each operation and each
incoming payment needs its own requests, and a bank's console and custodian both make them. A reveal of 50,000 such entries took 18.7 s, so a statement with twice as many entries, read twice,
may take about 75 s. The next steps would be to let the console fetch the trace from a custodian, and to read entries without their inclusion paths.
