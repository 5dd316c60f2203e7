# Checking the storage's claims

Each claim about snapshots and the archive was compared with the test or the run that should show it. These had none, or a weaker one.

## Lookups in an index larger than memory

The earlier 1.01 page reads came from an index that was evicted from the page cache and had few runs with filters. `cargo bench -p septet-store --bench lookups`
builds 1.1 billion keys without filters, and then executes 4,095 small blocks, which leave three runs in each of six levels with filters. It ran three times, in the development
profile, on a virtual machine with one core and 4.2 GB of memory. The runs shared the 17.3 GB of keys without filters, and each drew new other keys.

| Per lookup, over 200,000 | Page reads | Bytes from the device | Time, us |
|---|--:|--:|--:|
| Unspent nullifier | 1.115, 1.109, 1.109 | 3,217, 3,243, 3,414 | 53, 57, 58 |
| Spent nullifier | 1.116, 1.110, 1.110 | 3,244, 3,188, 3,430 | 46, 57, 57 |

The kernel's read-ahead of 8 MiB added nothing. Each filter passes 0.6% of nullifiers, where its test with random keys shows 0.4%. The lowest bit of a key is its kind,
so nullifiers use half of the bits of one word. Other bits would change the format of the released runs, for 0.04 reads. The 21 filters of the full size give 1.13.

The benchmark's first version gave 1.198. The fixture's nullifiers have consecutive first bytes, which filled half of each small filter.

## What grew with history before readiness

| Step | Grows with |
|---|---|
| The snapshot's keys | Two keys per payment. Ten million payments add 1.8% to the full size |
| The blocks after the snapshot | Nothing, but they vary from none to 262,144 entries, which is seconds of noise in a comparison |
| The console's list of its bank's actions | **Every payment, until this change** |

Peers built that list from the record of each payment in their retention period, which is 65 GB at 3,000/s. A page also ended after 2^22 entries, so a year took 22,000 pages.
Only a payment creates two notes, so two records show whether the range between them has any other entry. The query now bisects such ranges. The list still grows with the
registrations, deposits and anchors of all banks, at 1,024 per page.

`recovery-history.toml` compares 1 and 10 million payments in one run. Seven copies of that history take 77 GB, so the benchmark can link the banks' equal segments to one directory.

## The migration

A released store is migrated by replaying its whole log, and replay took no snapshot. All keys and tags stayed in the overlays, which is tens of gigabytes for one day
at 3,000 payments/s, and a crash started it again. The test's store was too small to show that. Replay now takes snapshots.

The release's test data has a base state, unlike a real ledger. So a network without one was created with the release's binary, took a deposit and a payment, and was upgraded.
It archived the old blocks, the payee found its payment, and `septet audit ledger` passed. That was one run without a crash, and no test repeats it.

## Faults

| Claim | Was covered by | Added |
|---|---|---|
| Power loss at every step of a snapshot | Local snapshots and installs | A test of every write that hashes, signs and certifies one |
| A slow archive stops no payment, and nothing is deleted | One paused server in a run, and an archive that fails at once in a test | The network's test starts with seven archives that never respond |
| A migrated store is archived | Nothing | A test |
| The scan repairs without a query | The store's tests, without the validator's schedule | One run on the upgraded network |

In that run, one bank lost an object, one had an altered object, and one a damaged block record. All three repaired them within 10 s of their first scan, ten minutes after their start.

## The base state

The [remainder of that special case](certified-snapshots.md#the-base-state) stays. Each part serves a released genesis that names a base state, so none can be deleted while such stores must open.
