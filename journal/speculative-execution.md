# Speculative execution

## Problem

A validator executed a block after its finalization, synced the ledger, and then exchanged signatures. That put execution, one
sync and one message delay after consensus, although the validator was idle during the two rounds of votes.

## Design

[certification.md](../docs/protocol/certification.md) has the rules and the argument. It started from a model's proposal, and
checking it changed these points:

- **Queries can be older than results.** Results leave as soon as the certificate exists, before the store has the block. A worker
  that knew a new anchor or freeze root would then have had a valid payment rejected for good by a query of the older state.
  Queries now wait for every checkpoint that was published before they arrived. The alternative, publishing results after the commit,
  would have put the commit back on every payment's path.
- **The limit on the unsynced ledger cannot be a time alone.** After an outage, the next block is minutes of block time ahead of
  the synced one, so a limit of 1 s would never let it be signed. A block may be 16 blocks or 5 s ahead.
- **Lookups must ignore the store's newer keys.** A block can be executed while its sibling is committed. Its result would then depend
  on timing, and honest banks would accuse each other of wrong signatures. The preparer hides entries above its own base.
- **Signatures are keyed by block digest**, not by view, so a bank that missed the proposal can still match them later.
- **An execution error is fatal only for a final block.** Otherwise an abandoned block could stop a bank.

We left out a second signature per second over final checkpoints, which would have kept two signatures at one height as proof of
misbehavior. No part of the product used that proof, and two certificates of one height remain one.

## Gain

`cargo run -p septet-simulation --example critical_path`, at the commit before (`69c8e26`) and after (`8868bca`), with rotating leaders. The time
is simulated, so one run is exact. Computation and the ledger's sync are free there, so only the message delay shows.

| Round trip, ms | Sync, ms | p50 and p99 before, ms | After, ms |
|--:|--:|--:|--:|
| 0 | 1 | 29, 56 | 26, 56 |
| 30 | 1 | 155, 183 | 137, 169 |
| 60 | 1 | 293, 339 | 255, 300 |
| 30 | 6 | 186, 228 | 169, 207 |

An alternating run of real processes gave nothing usable: its machine lacked AVX-512 IFMA, and proof verification saturated it at 3,000 of the
8,000 payments/s offered.

## Tests

| Removed rule | Test | Result |
|---|---|---|
| A block is valid in its own round only | `signs_no_block_in_a_second_view` | Three honest banks sign a block that is then abandoned |
| The signature waits for the vote's sync | `keeps_a_certified_block_when_all_banks_lose_power` | Two blocks of one height get three honest signatures each |

Both rules were removed in one build. The second result is a check of the simulation's monitor, which now applies to every run.

The first version of the first test dropped all votes for the block, and no bank signed it at all: a bank learns of a proposal from its
leader's vote. The test now asserts exactly who signed, so it cannot pass in that way.

When leaders began to anchor a burst's last payment with an empty block, the first test's set-up failed: the repeating leader proposed that
child, and its notarization kept the block alive. The leader now proposes no child, and the assertions are unchanged. Since stable terms,
the check of a block's suspensions rejects the repeated block too. With both checks of the round removed, a third honest bank signs and the test fails.

## Why the signature does not travel with the finalize vote

Signing with the finalize vote would be faster, and safe while at most two keys are faulty. But two honest banks could then sign a block that
is abandoned, and three keys that are stolen at any later time would complete its certificate. Blocks from release 0.2.0 were signed that way, so two signatures
of one bank at one height prove no misbehavior. Two *certificates* of one height prove that at least three banks are faulty.
