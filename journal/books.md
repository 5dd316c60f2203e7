# The banks' books

No command showed what a bank owed the others or whether the money added up. A core banking system had to borrow an officer's token, and made 51 deposits a second. A paying bank learned a withdrawal's
beneficiary only when the customer brought a claim. The figures below are from an AMD EPYC (Zen 5, 32 cores) that other builds shared, with load averages of 200 to 300, and from code at optimization level 1.

## Where the books come from

Execution has each bank's totals, but only for the newest block, and the store cannot find a withdrawal among the payments.

| Option | Verdict |
|---|---|
| Totals for each block and the unpaid withdrawals in the ledger's state | It needs a rule change, gives nothing for earlier blocks, and lets a bank that notes no payout grow every validator's state |
| A further stream in the store | Snapshots, the backfill, the archive and a migration would all have to carry it |
| Scanning the day when a report is requested | The cost grows with the private payments: 1.5 TB a day at 20,000 a second (calculated) |
| **The console follows the ledger, and stores postings** | Chosen. Execution and the store's formats do not change |

The validator's query `ListBookEntries` recognizes a private operation by its first byte and its last 41, and checks only its checksum. The books thus still cost one sequential read of each new
entry, in the background. A report reads only the console's pages. Each page has the totals before it, so positions at any time take one search and one page. Block times are unique, so a checkpoint and the end of a day
are both just a time. Whenever the follower reaches the newest checkpoint with new entries, it compares its sums with those of execution, and stores nothing if they differ.

The price is that a console without a backup, and each console at its first upgrade, reads the whole history once.

A deposit's reference is copied into its posting when the posting is made. Looking a million up during the export would take a million random reads of encrypted pages.

| A day of a million movements of one bank, in pages of 12, without HTTP | First day | Second day |
|---|--:|--:|
| Positions and settlement | 0.2 to 0.4 ms | 0.2 ms |
| With the CSV statement, about 125 MB | 3.4 s | 4.0 s |
| With the camt.053 statement, about 325 MB | 5.0 s | 9.9 s |

The load rose during the second day. The two measurements are `cargo test --release -p septet-console --lib measure_day -- --ignored --nocapture`, and the same for `-p septet --test console measure_bulk_deposits`.

## Why batches slowed down

Five batches of 10,000 deposits fell from 1,648 to 927 per second. Our guess was a scan that grows with the table, but the bytes that the console read for a batch leveled off instead of growing linearly. The indexes by operation id
have random keys, and they outgrew SQLite's default cache of 2 MB, after which each access decrypts a page. The writer now has 64 MiB, and each reader 8 MiB.

| The console of the bank, for each batch with its repetition | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| MB read, before | 336 | 821 | 994 | 1,083 | 1,171 |
| MB read, after | 126 | 200 | 219 | 249 | 270 |
| Processor seconds, before | 7.5 | 9.1 | 10.3 | 11.2 | 11.0 |
| Processor seconds, after | 7.4 | 7.7 | 7.2 | 7.8 | 8.0 |

These are single runs of the test profile, on 32 vCPUs of an Intel Xeon (Emerald Rapids) at a load average of 400 to 600, so they give no rate. The indexes outgrow the new cache too, at an estimated 100,000 deposits.
A key that ascends with time would avoid that, but the ledger's ids are hashes.

`measure_day` printed nothing for minutes, because its first line followed the storing of a million movements, which the table above does not count. A profile of that step had 34% in page encryption, and about as much
in X25519: one exchange for each withdrawal's claim, and a key derivation for each page that only the test made. The test now derives its key once, and says what it is doing.

## What settles a day

Payments are private, so no withdrawal can be charged to the bank whose deposit it spends. Net issuance alone does not add up to zero, so it defines no transfers between banks.

| Option | Verdict |
|---|---|
| A common reserve account | Simplest, but it needs an eighth party. The report has the figures for it too |
| Reimburse only a bank whose net issuance is negative | The bank with the most deposits keeps all the money, whatever the others have agreed to risk on it |
| Equal shares | A small bank would hold more than its limit |
| **Shares in proportion to the limits** | Chosen, because a limit is the risk that five banks have agreed to take on that bank. If the supply is at most the sum of the limits, each share is at most its bank's limit |

A day's payment is the difference of two cumulative values, so days add up exactly, and a change of a limit needs no special case. The shares round running sums, so they add up to the supply.

## The claim

| Option | Verdict |
|---|---|
| The wallet sends the claim through a relay after the commit | It needs a new endpoint and retries in the wallet, and a restore of the console loses it |
| A new field of the operation | Every operation would grow, since all have one size |
| **The ciphertext of the withdrawal's empty output** | Chosen. Its 176 bytes were unused, and the proof binds them through the body hash |

The claim commits together with the withdrawal, and adds no message that could be linked to the wallet. The ciphertext stays on the ledger, so whoever later steals that result key reads the beneficiaries, as they
read the bank's identity records. The console does not turn a withdrawal into a payout by itself, because it would then be a maker that no one has appointed.

## Payout files

A table of exported payouts would be lost in a restore, and the next file would pay them again. A file is instead the payouts of a period that has ended in block time. A payout's time is that of the newest block
that its console has seen, so a slow clock cannot put one into an exported period. A restore makes the later payouts uncertain, and only a checker's finding that one was not sent puts it into a later file.
[The review](books-review.md) found that this was not enough.

## Batches

The new rows of a batch are one transfer request, whose reference is their hash. The daily limit, the rejections in anchors and the numbering therefore needed no second implementation. The approval's note
commits before any row is stored, so a restored console refuses to reject a batch that may have been credited. Each row keeps its own deposit id, which is what makes repetition safe.

The first version credited 265 to 372 deposits a second in batches of 10,000, with the request and the approval. The console used 1.6 ms of processor time for each, a repetition included. Half of its samples were in
SQLite's parser, although every statement was cached: SQLite compiles a statement again when a new parameter could select another index. Turning that off while the rows are checked gave 1.0 ms, and 474 to 561 a second.
Most of the remaining time is the submission. A worker has 255 control operations in flight, so the rate is at most 255 divided by the commit latency, which the machine's load inflated. The target of 1,000 a second
needs a latency below about 150 ms (calculated), and has not been measured on an idle machine.

## Service accounts

A service account is an officer with one token and no password, so confirmation, disabling, anchors and the audit log apply unchanged. A restore deletes officers' tokens because a sign-out names no token on the ledger.
A service account cannot sign out, so its token can survive like a password. The confirmer enters the whole fingerprint: the administrator knows it, and could find a second token with the same short code.

## OpenAPI

Annotating each handler, as the shop does, repeats its path and types, and nothing notices a missing route. The console's router instead takes the description from the handler's signature, so a route
whose types have no schema does not compile. The ledger's own types derive their schemas where they are defined, which made `utoipa` a dependency of `septet-crypto`. The first document lacked the
item type of every page, because `utoipa` refers to a type parameter without collecting it. A test now resolves every reference, and another validates real responses.
