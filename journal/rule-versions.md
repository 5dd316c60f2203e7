# Rule versions, and the formats that follow the first release

**Problem.** The first release hashes its rule version into the ledger id, so no rule could ever change. Four planned changes
each seemed to need a new block, batch header or checkpoint: speculative execution, summaries, snapshots and committee changes.

## Activation

| Question | Choice | Reason |
|---|---|---|
| Who refuses an unknown version? | The commands that propose and approve | If execution did, its outcome would depend on each bank's software, and banks would fork during a rolling upgrade. Execution only requires the next number |
| A second resolution for a pending version | Can only lower the height | Refusing it would make a mistyped height permanent. Letting the last one win would let a withheld resolution postpone a correction |
| The first version of a new ledger | The genesis's `format_version` | It already had that meaning, and released genesis files keep their ledger id |
| State that a new version adds | One struct, the first field of the state | The release's manifest migrates by a prefix, with no second copy of the state's layout |

## Formats

The first plan was a checkpoint extension with the rule version, a committee epoch and a snapshot digest. It was dropped. A
checkpoint is embedded in certificates, receipts, evidence bundles, wallet files, console databases and a fixed-size array of the
store, and each would have needed a migration. Released verifiers would also have rejected every new certificate.

| Need | Format |
|---|---|
| Speculative execution | The consensus block has its epoch and view. Its digest is opaque to execution, so this needs no rule version |
| Summaries | The batch header is unchanged. A validator trusts its own bank's workers, which derive summaries from bodies that they have checked |
| State commitment | A separate certificate over a checkpoint and a snapshot digest. A digest inside checkpoints would make some block wait for a hash, which takes hours on an upgraded ledger |
| Committee epoch | Reserved, not built: the two high bytes of the checkpoint's height. They are zero in every released checkpoint, which is the right epoch. 48 bits of height last 89,000 years at 100 blocks/s |

## The upgrade test

It needs data that the release wrote. Building the release in the test would take minutes and need the git history, so an archive
is committed with the script that made it. The first archive had 30 MB, almost all of it the wallets' proving keys. The network now uses
the benchmark's public trapdoor, from which the test derives that key. The remaining 3.6 MB are mostly encrypted databases.

The archive has no unpaid request, because a request expires within 90 days and the test would then fail. It has one that
was paid and that the payee had not seen. The archive of 0.3.0 does have open requests and pending orders, and its test sets
the clock of all processes to ten minutes after the archive's end with `faketime`. It has 11 MB.
