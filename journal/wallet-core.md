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
| What does a snapshot hold? | The positions of the unabsorbed notes | Trusting its chain heads would skip the ids and absorbed positions before them, so an old receipt would be credited again |

## Records

| Table | Content | Read |
|---|---|---|
| Working | Progress, each subaccount's latest state and submitted attempt, unabsorbed notes, pending payments, undelivered receipts | All of it, at the start |
| Index | Paid ids, each used position with its note, and an undo record for each operation | By key |
| History | Sent and received payments, in ledger order | By the driver, and after a restart of the ledger |

## Invariants

1. **An attempt is saved in the step that first submits it.** From then until its state is spent, it gains no note, and its action changes only to one that pays nothing.
2. **A payment belongs to one attempt.** It leaves that attempt only when the state is spent, the id is paid, or a lookup shows that all its anchors have expired.
3. **A chain advances by one counter at a time.** An operation beyond a gap records its id at once, and stops all proofs until a scan has filled the gap.
4. **A position is credited once and spent once, in either order.** A restore learns of the absorption first, and then reads the output for the history.
5. **A note that banks have seen is absorbed only by an operation that pays nothing.** The opening never takes one.
6. **No payment starts while the first circuit is open to the account.** The flagged notes go first, then the import of that circuit's ids, repeated until it shows no flagged note.
7. **The salt hashes the entropy with every value of the attempt.** A broken generator can repeat a body, but no pad with another plaintext.

## Behaviour

**Delays.** An attempt starts a uniform time of up to 4.5 s after the later of two events: the wallet's last access, and the commit of its subaccount's previous operation. Time that has passed counts. A scan, an
import, the opening and the command of a batch count as accesses, and the driver reports the others. The delay precedes the witness, so the anchor is fresh. Sweeps have none.

**Planning.** The poorest idle subaccount that can pay with the largest note does so. While many payments wait, the richest halves its balance into a note, which another subaccount absorbs in its first payment. If no
subaccount can pay, the richest gathers notes and then the others' balances. Under a hold that is subaccount 0. Otherwise notes wait until there are 16.

**Scans.** A round asks for the next state nullifiers of all 64 chains. Each further round looks eight times as far in the chains that have not ended, up to 1,024 nullifiers. A chain of 1,000 operations takes five rounds (calculated).

**Freezes.** Payments that no bank has seen fail. A submitted one stays pending until its anchor expires, and nothing but sweeps and the opening is submitted meanwhile.

**Lost blocks.** The core deletes the history and the positions beyond the restart, and walks each chain back along its undo records. The first lost operation of a chain can be submitted again by anyone, so it becomes an
abandoned attempt, and its payment fails only after that state is spent. Empty operations then consume the other states whose nullifiers were public. Answers to requests from before the restart are ignored.

## Checks

`tests/model` runs five copies of three accounts against a model of execution, which takes each operation's meaning from the prover's witness. A seed has 120 random commands and events: payments, batches,
cancellations, deposits, old copies, restores, freezes, holds, payments of the first circuit, replayed submissions and lost blocks. Processes are killed before and after saves, and answers are lost, repeated and reordered. A quarter of
the seeds give every step the same entropy. One seed also sends every witness through the constraint system.

At each submission the test checks that no nullifier and no `R` recurs where it must not, and at each reported failure that no attempt commits. At the end, every copy's balance and history must equal the ledger's.

Seeds 0 to 399 passed at their first run, so the test itself was checked with 13 deliberate defects in the core, such as an unsaved attempt, a salt from the entropy alone, and an abandoned attempt that is simply dropped.
Nine failed a test, and with two more the random run did not end within 70 s. Two passed: using an answer from before a restart, and reporting a failure from a scan that began before it. Each now has a scenario that fails with it.

## Not done

- **The driver**: storage and its encryption, the transports, the importer of the first circuit, and the bindings. `Keys`, `Memo`, the output's encryption and the request's tag repeat code of `septet-wallet`, which should be
  deleted with that wallet. The same test vectors fix both, except the output's encryption, which no test compares.
- **Requests of a payee.** The core credits outputs with their tag, fingerprint and nonce. It issues and matches no requests, and does not follow up on notices.
- **The two halves of an id.** The ledger compares all 16 bytes, whereas the first wallet also refuses a paid request under another name, and a paid name with another request. The driver must derive the id from the name if there is one,
  and otherwise from the request. Paying one request under two names is then not refused. The state record has no room for a second key, or for the group of a refund.
- **Burns**, return claims, and the delay of withdrawals after a freeze.
- **A frozen account that has flagged notes** cannot close the first circuit, so its payments stay pending and do not fail.
- **An old copy does not know what a newer one has submitted.** It can repeat such a nullifier in another payment, which links the two. It can also report a failure while that submission is valid. Neither pays an id twice.
- **The cutoff of a restart.** The core takes counts of entries and leaves, which the certified restart does not state exactly. With counts that are too low, a scan finds the kept operations again, but the driver must pass the
  positions of the removed incoming payments to `RestoreNotes`. No test covers that.
- **A restart that loses a cancellation** lets the cancelled attempt commit after all.
- **A receipt whose hosts never accept it** is retried without end, and the index and the undo records are never pruned.
- **The model's ledger is not the real executor**, and the tests make no proofs. Nothing is measured against the targets.
