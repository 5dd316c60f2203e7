//! Batches as links carry them. The packing and the hints only save time and bytes, so no signature covers them.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::Signature;
use septet_ledger::batch::{Batch, BatchHeader};
use septet_proof::{Proof, ProofHints};

/// The size of a private account operation: its variant and its body.
const RECORD_SIZE: usize = 886;
/// The parts of such an operation: the ledger and circuit, the anchor and month, the fields that differ in every
/// payment, the kind and freeze root, and the withdrawal.
const PARTS: [Range<usize>; 5] = [0..34, 34..76, 76..812, 812..845, 845..RECORD_SIZE];
/// The parts that may be omitted. The longest is not among them, which bounds the growth in unpacking.
const OMISSIBLE_PARTS: u8 = 0b1_1011;

/// Any bytes, in a form that is 17% smaller for private account operations, up to the first of another size.
///
/// Each record has one byte, whose bits mark the parts that equal those of the previous record, and then the other parts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackedBodies(Vec<u8>);

impl PackedBodies {
    /// Packs `bodies`.
    pub fn pack(bodies: &[u8]) -> Self {
        let mut packed = Vec::with_capacity(bodies.len() + bodies.len().div_ceil(RECORD_SIZE));
        let mut previous_record = None::<&[u8]>;
        for record in bodies.chunks(RECORD_SIZE) {
            let mask_index = packed.len();
            packed.push(0);
            for (index, range) in PARTS.into_iter().enumerate() {
                let part = &record[range.start.min(record.len())..range.end.min(record.len())];
                if OMISSIBLE_PARTS >> index & 1 == 1 && previous_record.is_some_and(|previous| previous[range] == *part)
                {
                    packed[mask_index] |= 1 << index;
                } else {
                    packed.extend_from_slice(part);
                }
            }
            previous_record = Some(record);
        }
        Self(packed)
    }

    /// Returns the packed bytes. The result is arbitrary if [`Self::pack`] has not produced `self`.
    pub fn unpack(&self) -> Vec<u8> {
        let mut packed = self.0.as_slice();
        let mut bodies = Vec::with_capacity(packed.len() + packed.len() / 4);
        while let Some(mask) = packed.split_off_first() {
            let previous_start = bodies.len().checked_sub(RECORD_SIZE);
            for (index, range) in PARTS.into_iter().enumerate() {
                if let Some(start) = previous_start.filter(|_| (mask & OMISSIBLE_PARTS) >> index & 1 == 1) {
                    bodies.extend_from_within(start + range.start..start + range.end);
                } else if let Some(part) = packed.split_off(..range.len()) {
                    bodies.extend_from_slice(part);
                } else {
                    bodies.extend_from_slice(packed);
                    return bodies;
                }
            }
        }
        bodies
    }
}

/// A [`Batch`] on its way from its origin.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackedBatch {
    /// The signed header.
    pub header: BatchHeader,
    signature: Signature,
    bodies: PackedBodies,
    proofs: Vec<Proof>,
    hints: Vec<ProofHints>,
}

impl PackedBatch {
    /// Packs `batch` with the `hints` of its proofs.
    pub fn pack(batch: &Batch, hints: Vec<ProofHints>) -> Self {
        let Batch { header, signature, ref bodies, ref proofs } = *batch;
        Self { header, signature, bodies: PackedBodies::pack(bodies), proofs: proofs.clone(), hints }
    }

    /// Returns the batch and the hints, which may be false or of another number than the proofs.
    pub fn unpack(self) -> (Batch, Vec<ProofHints>) {
        let Self { header, signature, bodies, proofs, hints } = self;
        (Batch { header, signature, bodies: bodies.unpack(), proofs }, hints)
    }
}

impl From<Batch> for Box<PackedBatch> {
    /// Packs `batch` without hints.
    fn from(batch: Batch) -> Self {
        Self::new(PackedBatch::pack(&batch, Vec::new()))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};
    use septet_fixtures::{create_account_body, create_genesis};
    use septet_ledger::{Operation, execution::Executor};

    use super::*;

    #[test]
    fn omits_the_fields_that_payments_share() {
        let mut state = Executor::new(create_genesis(None), Default::default()).get_state().clone();
        std::sync::Arc::make_mut(&mut state.parameters).escrow_key =
            septet_crypto::get_escrow_generator().try_into().ok();
        let encode_payment =
            |index| septet_crypto::encode(&Operation::Account(create_account_body(&state, index).into()));
        let bodies: Vec<u8> = (0..3).flat_map(encode_payment).collect();
        assert_eq!(PackedBodies::pack(&bodies).0.len(), 887 + 2 * 737);
    }

    proptest! {
        #[test]
        fn restores_any_bytes(size in 0..4 * RECORD_SIZE, changes in vec((any::<prop::sample::Index>(), any::<u8>()), 0..20)) {
            let mut bodies = vec![7; size];
            changes.into_iter().filter(|_| size > 0).for_each(|(index, byte)| bodies[index.index(size)] = byte);
            prop_assert_eq!(PackedBodies::pack(&bodies).unpack(), bodies);
        }

        #[test]
        fn bounds_the_growth_of_any_input(packed in vec(prop_oneof![Just(0xff), any::<u8>()], 0..6 * RECORD_SIZE)) {
            prop_assert!(PackedBodies(packed.clone()).unpack().len() <= packed.len() * 5 / 4);
        }
    }
}
