# The wallet's core

## Problem

The first circuit's wallet is one type with 149 methods. Paying once depends on 23 manual saves, every save rewrites the whole file, and the type reads the clock, the
random generator and the network itself, so no simulation can run it. Most of its bugs are of five kinds:

| Kind | Example under `bugs/` | What ends it in `septet-account` |
|---|---|---|
| Something is sent or reported before it is saved | `wallet-closed-output-pays-twice` | A step's output is private until its changes are saved |
| An old copy pays again | `wallet-old-copy-repeats-payroll-row` | The ledger's id nullifier |
| An old copy calls a paid id unpaid | `shop-old-copy-reports-paid-refund-failed` | Every failure waits for a scan that begins after it |
| Own commits, restores and copies have different code | `shop-committed-transfers-stay-pending` | One function settles all of them, from the ledger's body and the seed alone |
| Work grows with the history | `wallet-and-shop-work-grows-with-load` | Small records, of which only the unfinished ones are in memory |

## Interface

```
Account::load(keys, ledger, settings, working records)
loop:
    step              = account.handle_inputs(inputs, time, entropy, record reader)
    (account, output) = step.save(write the changes atomically)
    start output.requests, show output.events, and wait for an answer, a command or output.wake_time_ms
```

Both calls take their receiver by value. No account exists whose memory is ahead of its disk, and a failed read or write leaves only `load`. One step takes any number of inputs, so a
shop commits many sales with one sync. Inputs, requests and events are plain enums without generics or lifetimes, and the reader is one trait with two methods. A UniFFI wrapper therefore needs only a
`Mutex<Option<Account>>`, a callback interface, and a handle for `ProofTask`, which holds the spending key.

| Decision | Choice | Why not the alternative |
|---|---|---|
| Who verifies certificates and paths? | The driver | It needs the result anyway, to fail over to another host or bank |
| Who has timeouts? | The driver, which answers `Failed`. The core has the backoff | A proof on a busy phone and a read through Tor have no common limit |
| Is the proof saved? | No | A retry must first check for a freeze and a commit anyway. Proving again makes a restart, a timeout, a stale root and an expired anchor one case |
| What do most rejections tell the core? | Nothing. It looks the attempt's nullifiers up | A rejection has no proof, and the lookup's certified answer covers every conflict |
| How does a failure learn whether its id is paid? | By a scan of the chains | Looking up the id nullifiers of a refused payroll would let banks link its rows when it is paid later |
| What does a snapshot hold? | The positions of the unabsorbed notes, the payments whose position is unknown, and the open notices | Trusting its chain heads would skip the ids and absorbed positions before them, so an old receipt would be credited again |

## Records

| Table | Content | Read |
|---|---|---|
| Working | Progress, each subaccount's latest state and submitted attempt, unabsorbed notes, pending and unacknowledged payments, notices, undelivered receipts | All of it, at the start |
| Index | Paid ids by both keys and by group, requests by tag, each received sequence number, each used position with its note, and an undo record for each operation | By key |
| History | Sent and received payments, in ledger order | By the driver, for a batch, and after a restart of the ledger |
| Requests | Issued requests, by expiry | For lookups of their tags |

## Invariants

1. **An attempt is saved in the step that first sends its notice or submits it.** From then until its state is spent, it gains no note, and its action changes only to one that pays nothing.
2. **A payment belongs to one attempt.** It leaves that attempt only when the state is spent, the id is paid, or a lookup shows that all its anchors have expired.
3. **A chain advances by one counter at a time.** An operation beyond a gap records its id at once, and stops all proofs until a scan has filled the gap.
4. **A position is credited once and spent once, in either order.** A restore learns of the absorption first, and then reads the output for the history.
5. **A note that banks have seen is absorbed only by an operation that pays nothing.** The opening never takes one.
6. **No payment starts while the first circuit is open to the account.** The flagged notes go first, then the import of that circuit's ids, repeated until it shows no flagged note.
7. **The salt hashes the entropy with every value of the attempt.** A broken generator can repeat a body, but no pad with another plaintext.

## Behaviour

**Delays.** An attempt starts a uniform time of up to 4.5 s after the later of two events: the wallet's last access, and the commit of its subaccount's previous operation. Time that has passed counts. A scan, an
import, the opening and the command of a batch count as accesses, and the driver reports the others. The delay precedes the witness, so the anchor is fresh. Sweeps have none, and none separates two absorptions for a waiting payment.

**Planning.** The poorest idle subaccount that can pay with the largest note does so. While many payments wait, the richest halves its balance into a note, which another subaccount absorbs in its first payment. If no
subaccount can pay, the richest gathers notes and then the others' balances. Under a hold that is subaccount 0. Otherwise notes wait until there are 16.

**Scans.** A round asks for the next state nullifiers of all 64 chains. Each further round looks eight times as far in the chains that have not ended, up to 1,024 nullifiers. A chain of 1,000 operations takes five rounds (calculated).

**Freezes.** Payments that no bank has seen fail. A submitted one stays pending until its anchor expires, and nothing but sweeps and the opening is submitted meanwhile.

**Lost blocks.** The core deletes the entries whose blocks the restart does not list, and the positions from the first of those on, and walks each chain back along its undo records. The first lost operation of a chain can be submitted again by anyone, so it becomes an
abandoned attempt, and its payment fails only after that state is spent. Empty operations then consume the other states whose nullifiers were public. Answers to requests from before the restart are ignored.

## The two keys of an id

The wallet promises that neither a request nor a name is paid twice, but an operation has one id nullifier.

| The circuit's id | What the ledger misses | Which payments must scan first |
|---|---|---|
| Both keys | A request under another name, and a name with another request | All |
| The caller key, if there is a name | A request that was paid under a name | Every payment of a request, including a person's at a till |
| **The request key** | A name that was paid with another request | Only named ones |

[The ledger now compares both keys](wallet-copies.md), which has replaced that scan. The state record keeps the first wallet's 16-byte id unchanged, so imported ids need no conversion.
The record has no free byte for a refund's group, so the group replaces half of the salt, as it did in the first circuit. Only the attempts of one group then have as few as 64 distinct bits.

## Requests

| Option | Why not |
|---|---|
| An index and a random nonce, as in 0.3.0 | It needs a pool and payments to self, and an old copy repeats the secret |
| A name that derives from the 48 bits that an output already returns | At 100 requests per second, two names collide within days |
| A random name that only the wallet's store knows | A restored wallet cannot name the request of a payment |
| **A random name, of which the payer returns 8 more bytes in the output's padding** | Chosen. The remaining two bytes derive from the others |

The seed cannot enumerate such names, so a wallet without its store and without both hosts needs the scan of all outputs. A false hint costs the payee 65,536 hashes, and the payer a committed operation.

## The first independent review

A model review of the core found these defects. Each has a test that fails without its fix.

| Defect | Fix |
|---|---|
| A notice shows the payee the state nullifier before the attempt was saved. After a cancellation or a crash, that state paid someone else, and the first payee could recognize the payment | The attempt is saved with the notice |
| A restart states no count of entries or leaves, and a low guess reported kept payments as lost | Each entry is compared with the restart's block times. Imported notes are read again |
| Equal deposits have equal commitments, so a false location could hide one behind another | A position belongs to one sequence number, and the search continues without it |
| A frozen account with flagged notes never ended a payment | It imports without closing the first circuit, after its imported attempts have expired |
| A payment from several small notes waited for a delay after each absorption | Those absorptions reset no delay |
| Sweeps of new sales took the notes that a withdrawal was gathering. At 100 sales/s it ended after 2,120 further sales | Other sweeps pause meanwhile, and it ends after 683 |

## Costs

These are counts in the model, with 16 subaccounts for the payroll and the shop.

| Job | Operations | Requests | Records written |
|---|--:|--:|--:|
| One payment in a new process | 1 | 5, of which the witness is the only read | 12 |
| A person's 1,000 withdrawals, with about 600 deposits | 1,000 | 3,000 | 12,251 |
| A payroll of 1,000 uneven rows from one note | 1,090 | 5,270 | 10,622 |
| The same with 10,000 rows | 10,171 | 50,513 | 101,189 |
| 1,000 sales and a withdrawal | 70 | 1,210 | 11,011 |
| 10,000 sales and a withdrawal | 645 | 11,935 | 109,985 |

Restoring that person takes 9 rounds of requests. The large payroll keeps 15 of its 16 subaccounts busy on average, but a row spends 2.25 s of that time in its delay. The delay, and not the prover,
thus limits a batch to 7 rows per second with 16 subaccounts, and to 28 with 64 (calculated).

## Checks

`tests/model` runs five copies of three accounts against a model of execution, which takes each operation's meaning from the prover's witness. A seed has 120 random commands and events: payments, batches,
cancellations, requests, deposits, notices, snapshots, old copies, restores, freezes, holds, payments of the first circuit, replayed submissions and lost blocks. Processes are killed before and after saves, and answers are lost, repeated and reordered. A quarter of
the seeds give every step the same entropy. One seed also sends every witness through the constraint system.

At each submission the test checks that no nullifier and no `R` recurs where it must not, and at each reported failure that no attempt commits. At the end, every copy's balance and history must equal the ledger's.

Seeds 0 to 399 passed at their first run, so the test itself was checked with 13 deliberate defects in the core, such as an unsaved attempt, a salt from the entropy alone, and an abandoned attempt that is simply dropped.
Nine failed a test, and with two more the random run did not end within 70 s. Two passed: using an answer from before a restart, and reporting a failure from a scan that began before it. Each now has a scenario that fails with it.

After the review's changes, seeds 0 to 211 passed. Of nine further deliberate defects, five first passed every test, such as a missing scan before a named payment. The tests were extended until eight failed, and the
ninth got the bound on the withdrawal above.

The real executor has no holds and cannot lose blocks, so it does not replace the model. One test runs an opening, sweeps, payments from several subaccounts, two old copies and a restore against it.

## Not done

- **A false notice makes its reader ask a bank**, so a bank that writes one learns within seconds when that account reads its mailbox.
- **Burns**, which no order makes possible yet.
- **The index, the requests and the undo records are never pruned.**
