# The wallet's driver

## Problem

The [core](wallet-core.md) does no I/O. Something must store its records, run its requests and prove, for three very different users: a command that lives for half a second, a shop
with many payments at once, and a benchmark with thousands of wallets in one process. The first wallet rewrote one file at every save, and its methods took `&mut self`, so it made one payment at a time.

## The store

| Option | Why, or why not |
|---|---|
| One sealed file, as before | Each save costs the whole history |
| One SQLCipher file under the passphrase | Version 0.3.0 would read a random first byte as a format version. A damaged page could also hide the seed |
| **A seed file that never changes, and SQLCipher under a key from the seed** | Chosen. Version 0.3.0 refuses format 6, `show --seed-phrase` survives damaged records, and missing records are simply a restore |

The seed file is written last, so a creation or a conversion that is killed leaves no wallet or the old one. A save takes three syncs, because `septet-database` pads its log to make damage detectable.

## The loop

One task takes all commands and answers that have arrived, runs one step of the core, saves it in one transaction, and then starts its requests. Group commit therefore needs no timer. The task ends when
no request or timer is outstanding, so an idle wallet costs only memory.

- **A command is a closure that runs inside the step.** Mailbox cursors, the importer's state and the core's records thus change in one transaction.
- **The feed is written in that transaction too.** A cursor holds a random value of its last event. A consumer whose cursor comes from another copy reads from the start instead of skipping events.
  The feed keeps 65,536 to 131,071 events. The history stands in for older ones, so a shop that has lost its database still gets every payment. Only old failures and losses are dropped.
- **The core retries without end, and callers do not.** A caller gives up at the first request that fails after the network's own timeout, or after eight refusals for each running attempt without a commit. A payment first reads
  the ledger's context, so that an unreachable ledger gives `unavailable` and leaves nothing pending.
- **The core takes no step until a command needs the network.** Otherwise `request` would resume a pending payment.

## When a sync looks for other copies

The search asks banks for the next state of all 64 subaccounts, and costs about 10 MB after a day at 3,000 payments/s (calculated). The first version made it in every sync.

| Option | Result |
|---|---|
| Search only if a host has another copy's snapshot | An old copy shows a wrong balance if the newer one has only paid |
| Also store a snapshot after each payment | A host could pair that write with the payee's receipt by its time |
| **Also search if the records are not the file that the last process closed** | Chosen. The lock file keeps their inode number and change time, which no copy reproduces |

A sync also searches if the ledger has gained at most 4,096 outputs, and a restore, a batch, a shop's start and `sync --full` always do. Two cases remain: a rollback of the whole file system, and a return
to a directory after another copy has paid without a later sync. The balance was then too high until the next payment, so [every sync now searches](wallet-copies.md#every-sync-scans).

## Where the time goes

Seven runs of each command on eight cores of an AMD EPYC (Zen 5, AVX-512 IFMA), in the development profile, with all servers on loopback. Other builds kept the load average above 300, so only the processor times mean anything.

| Command | Least | Median | Most |
|---|--:|--:|--:|
| `balance` | 51 ms | 61 ms | 88 ms |
| `init` | 63 ms | 77 ms | 94 ms |
| `request`, first version | 90 ms | 100 ms | 114 ms |
| `request` | 60 ms | 71 ms | 77 ms |
| `sync` with one new payment | 138 ms | 172 ms | 214 ms |
| `pay` | 610 ms | 655 ms | 810 ms |

In a profile of `pay`, the passphrase's hash takes about 20 ms, the seeding of the TLS generator about 40 ms, and reading, hashing and decoding the proving key of 14.7 MB about 45 ms. The proof takes most of the rest.

- Opening a wallet waited for that seeding, although `request` makes no connection. Only the commands that use the network now start it, beside the whole of the opening.
- The proving key loads while the context is in flight. The witness used to wait for it, and is now fetched meanwhile, and again if the key takes over 300 ms longer. This was not timed.
- Connecting to the relay during the passphrase's hash would save a round trip. It is not done, because the encrypted records name the preferred relay, and a second relay would see the address.

## A crash at exit

About one `sync` in 200 ended with a segmentation fault or a double free, after it had printed its result. The backtrace showed OpenSSL's destructor of a thread that had used SQLCipher, while OpenSSL's own exit handler freed
the library's state. `septet-database` now initializes OpenSSL without that handler.

## Not done

- The time from `pay` to a shop's "paid" has not been measured on an idle machine or with delayed links.
