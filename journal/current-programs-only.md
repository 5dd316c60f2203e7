# Only current programs and the newest rules are live

**Problem.** Release 0.3.0 ran beside the processes of 0.2.0, and its consoles worked under rule versions 1 to 3. Each combination needed a
special case: two versioned requests with fallbacks, a validator that refused its own outdated worker by the kind of its query, and about 15 branches in the console.
Every deposit was first sent in the old format, refused, and sent again. Five known issues existed only in those modes, and no fix could reach a released program.

## Programs

The handshake already signed a version for each of four protocols. They are now one link version, so that a release cannot raise three and forget the fourth.
An earlier program cannot say which version it has: it only signs another namespace. The server therefore logs an invalid signature under an allowed key as a probable
version mismatch, once a minute for each key, since anyone can claim a key. A client logs one warning after 25 consecutive handshakes that the server ended.

The cost is a coordinated restart. A trial ran seven banks of 0.3.0 on one machine, with a wallet of 0.3.0 that paid in a loop and a freeze that had four approvals.
The new program was a development build. The machine (AMD EPYC, Zen 5, with AVX-512 IFMA, 32 cores) was shared with other builds, at load averages of 240 to 300.

| Restart | Longest time between two commits of the wallet | Median |
|---|--:|--:|
| All seven banks at once, three runs | 2.8, 5.6 and 3.8 s | 0.6 to 1.0 s |
| Two banks, and the other five 9 s later | 4.4 s | 0.8 s |

No payment failed. In each run, the freeze committed with its fifth approval before the activation, and version 4 was activated while the wallet paid. The ledger was small.
A large store takes longer to open, and seven operators do not restart in the same second.

## Rule versions

| Option | Result |
|---|---|
| A check in each unsafe action: approvals, deposits, key replacements | Needs a ledger query in each, keeps the console's mode without anchors, and the next action can forget it |
| Refuse everything below the newest version | One rule, but a freeze would wait for five operators' resolution after every upgrade, although version 3 freezes safely |
| **The console waits at its start for version 3** | Chosen. It already serves nothing until it has reconciled with the ledger, and the version only rises. Work that version 4 introduces calls the same check with that version |

A ledger of 0.3.0 thus loses nothing between the restart and the activation. A ledger at version 1 or 2 settles payments, and has no console until five banks have passed one or
two resolutions. Those need no console process. `resolution approve` and `submit` apply the same check to every other resolution. On a ledger whose genesis is older than
version 3, they therefore need the bank's validator.

The first draft kept the waiting console idle. All consoles would then have started at the activation, and a late submission would have raced with the proposer's
revocation of [an order that had failed](bugs/open/order-that-failed-in-release-can-commit.md). The waiting console now submits those revocations.

## Approvals from before the upgrade

A new approval domain in version 4 would void the approvals of orders that an earlier release showed as failed or withdrawn. It was rejected:

- It would also void every pending order of a 0.3.0 ledger, an urgent freeze included, and such a ledger has already revoked the affected orders.
- An order's certificate does not name its rule version, so the Rust and Python verifiers would have to accept both domains or learn the activation height.
- It would not stop a faulty bank, which can submit the five approvals before the activation.
