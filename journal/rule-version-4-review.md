# Review of rule version 4

This is a model's review, by a reviewer that wrote none of the code. It is no audit. It covers the execution of
[account operations](../docs/protocol/accounts.md), the [monthly keys](../docs/protocol/monthly-keys.md) and the
[AVX2 backend](../docs/arithmetic.md). The method was reading, with tests in `septet-ledger`, `septet-store`, `septet-simd` and `septet-curve`.
No cluster ran, so every statement about workers, custodians, consoles and wallets comes from their source alone. The circuits have
[their own review](account-circuit-review.md).

## Findings

No way was found to create money, to use a key twice, to pay from a frozen account, or to make two banks disagree.

| Finding | Consequence | Correction |
|---|---|---|
| The limit of 128 MiB for a bank's ceremony parts was chosen for the first circuit | A contribution to the sweep circuit has 36 MiB in phase 1 and about 12 MiB in phase 2. An honest bank that loses a race has still posted its contribution. Two faulty banks can each win one race in each phase, and a short turn timeout causes races too. Three contributions to each phase exceeded the limit, and that bank's `ceremony run` then failed before it had approved the result. Five approvals are needed. | The limit is 256 MiB from version 4. A test derives the sizes from every supported circuit, and posts five contributions to each phase. |
| The check of a submission read the entry of its first nullifier, even if its other keys showed that it was another operation | If that entry was archived or in a snapshot's gap, an outdated copy of a wallet got `spent_nullifier` or `unavailable` instead of `repeated_id`. It could not pay twice. | The entry is read only if it has added every key of the submission. |

Two behaviours remain, and lose no money:

- If one unreadable entry has all four keys of another account operation, the worker fetches that entry and answers `spent_nullifier`. The
  wallet finds the same entry by its state nullifier, and must compare the id nullifiers itself.
- The wallet's long poll for a request's tag skips account operations. Its concurrent polling of the directories has no such filter, so
  the payee learns of the payment later. No shipped wallet pays in this way yet.

## Checked without a finding

### Account operations, openings and sweeps

| Question | Answer |
|---|---|
| Can a proof go unverified? | A control batch refuses every operation that needs a proof, and a payment batch needs one proof for each. A missing monthly key or verifying key prevents the acknowledgement. Both of the verifier's decoders refuse a statement whose length differs from the key's. |
| Does a wallet choose a public input that it must not? | The worker derives the mode's seven inputs, `PK` and the multiples of `PK_m`. Execution compares the month with the anchor's, and requires a freeze root exactly where money can leave. Amounts are 64-bit fields of the body. |
| Can a key be used twice? | All nullifiers of all circuits, and the tags, have one kind of key. Execution checks them within an operation, a block, the uncommitted blocks and the index. A new test covers a snapshot install, and the backfill of an opening. |
| Can someone block another account's opening? | Its key is a hash with its own domain, and no operation has an id that its author can choose. A revocation only reads the id that it names. |
| Do readers mistake the new operations? | Note records, buckets, archive verification, reveals, payouts and returns all go through `ProvenBody`. A sweep has no escrow, so no order can have its `R` decrypted. The packing of batches restores any bytes. |
| Is replay of versions 1 to 3 unchanged? | A payment's checks keep their order and keys. The retirement rule equals the old one while all circuits are for payments. The state's encoding grows only from version 4, and `key_state_hash` only after a monthly dealing. |

### Monthly keys

| Question | Answer |
|---|---|
| Is an anchor's month stable? | A new key starts after the newest anchor, and later anchors are made after the key is complete. Both terms of `first_anchor_time_ms` never decrease. |
| Can a replayed dealing make an honest bank a bad dealer? | An epoch and a month have one context, and a dealing for another sharing is refused before verification. This assumes one history: after a restart that loses a resharing, its epoch can reopen with another context. That holds for the escrow key too, and one more `Reshare` resolution clears it. |
| Can a resharing lose a key? | No key is generated while it is open, and the escrow key cannot complete first. Every change of the key state discards the sharings of a superseded epoch. A new custodian key or encryption key always opens an epoch. |
| Can two banks stall or fill the ledger? | Each has one valid dealing in a sharing and one invalid one in an epoch. A refused dealing costs a signature check and a copy of the context. |
| Can a forged state redirect a share? | A custodian checks the receivers against the approved resolutions for every month, and a month's derived id keeps the escrow dealings from being recovered as a month's. |

The secrecy of a biased key rests on the argument in [Escrow key](../docs/protocol/keys.md#security-argument), which this review read but did not prove.

### The AVX2 backend

The five steps of its argument were recomputed against the kernels. The tightest is step 1: eight full products of Karatsuba's sums would
exceed 2^99, and only the two top digits keep the middle column below it. The others have several bits to spare.

| Question | Answer |
|---|---|
| Does the square in `Fp2` understate its sum? | `(a + b)(a - b)` counts as one product, which is right because its magnitude is at most the larger square. |
| Can a negative zero or a NaN pattern confuse `is_zero`? | The OR of signed zeros equals zero, and any other OR is nonzero or unordered. |
| Does four-lane code differ from the others? | With four lanes, the product of all lanes goes to `blst`'s final exponentiation. The key's three pairs fill the last group only if three lanes are free. The search for invalid proofs takes as many sets as there are lanes. |

The tests of `septet-simd` and `septet-curve`, which compare all three backends, passed on an AMD EPYC (Zen 5).
