# Evidence from 0.1.0 of a proof outside G1 is called valid

Status: open

A model reading the upgrade found this; it was not reproduced. Release 0.1.0 stored a batch as evidence if a proof's `A` or `C` was outside G1.
`BatchEvidence::verify` now uses the [rule for relayed proofs](../../docs/arithmetic.md#which-proofs-are-valid), which ignores the components
outside G1. If they were the batch's only defect, `audit batch` answers "the batch is valid". That is true under the current rule, and such a
proof still proves its statement, so no money is at risk. But `audit invalid-batches` fails as a whole at the first stored batch that proves
nothing. Evidence of 0.1.0 with any other defect still verifies.

The strict rule could apply to batches that carry the origin's acknowledgement, as those of 0.1.0 do. This was not attempted: it first needs
a check that no honest origin acknowledges a proof that passed only the relayed rule. Workaround: export the evidence before the upgrade,
and verify it with 0.1.0.

Test: none yet. `keeps_invalid_batch_as_evidence_and_frames_no_bank` (septet-bench) covers only a wrong proof inside G1 with the signature
of 0.1.0, and `accepts_a_relayed_proof_whose_components_in_g1_are_valid` (septet-curve) shows the rule.
