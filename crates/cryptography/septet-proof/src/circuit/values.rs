//! The witness as bare field elements: all that a dishonest prover is limited to.

use super::builder::split_bits;
use crate::{SpentNote, Witness};
use ff::PrimeField;
use septet_crypto::{FREEZE_TREE_DEPTH, MerklePath, NOTE_TREE_DEPTH, Scalar};
use zeroize::{Zeroize, ZeroizeOnDrop};

/// The bits of `r`, least significant first.
#[derive(Clone, Zeroize)]
pub(super) struct RandomnessBits(pub [Scalar; jubjub::Fr::NUM_BITS as usize]);

#[derive(Clone, Zeroize)]
pub(super) struct PathValues<const DEPTH: usize> {
    pub position_bits: [[Scalar; 2]; DEPTH],
    pub levels: [[Scalar; 4]; DEPTH],
}

#[derive(Clone, Default, Zeroize)]
pub(super) struct InputValues {
    pub amount: Scalar,
    pub is_registered: Scalar,
    pub blinding: Scalar,
    pub path: PathValues<NOTE_TREE_DEPTH>,
}

#[derive(Clone, Default, ZeroizeOnDrop)]
pub(super) struct WitnessValues {
    pub spending_key: Scalar,
    pub home_bank: Scalar,
    pub inputs: [InputValues; 2],
    pub change_amount: Scalar,
    pub change_blinding: Scalar,
    pub recipient: Scalar,
    pub amount: Scalar,
    pub is_output_registered: Scalar,
    pub gap_bounds: [Scalar; 2],
    pub gap_path: PathValues<FREEZE_TREE_DEPTH>,
    pub escrow_randomness_bits: RandomnessBits,
}

impl<const DEPTH: usize> From<&MerklePath<DEPTH>> for PathValues<DEPTH> {
    fn from(path: &MerklePath<DEPTH>) -> Self {
        Self {
            position_bits: std::array::from_fn(|height| split_bits(&(path.position >> (2 * height)).to_le_bytes())),
            levels: path.levels.map(|children| children.map(|child| child.to_scalar())),
        }
    }
}

impl From<&SpentNote> for InputValues {
    fn from(SpentNote { note, path }: &SpentNote) -> Self {
        Self {
            amount: note.amount.0.into(),
            is_registered: u64::from(note.is_registered).into(),
            blinding: note.blinding.to_scalar(),
            path: path.into(),
        }
    }
}

impl From<&Witness> for WitnessValues {
    fn from(witness: &Witness) -> Self {
        Self {
            spending_key: witness.spending_key.expose_secret().to_scalar(),
            home_bank: u64::from(witness.home_bank.get()).into(),
            inputs: witness.inputs.each_ref().map(InputValues::from),
            change_amount: witness.change_amount.0.into(),
            change_blinding: witness.change_blinding.to_scalar(),
            recipient: witness.recipient.0.to_scalar(),
            amount: witness.amount.0.into(),
            is_output_registered: u64::from(witness.is_output_registered).into(),
            gap_bounds: witness.gap.bounds.map(|bound| bound.to_scalar()),
            gap_path: (&witness.gap.path).into(),
            escrow_randomness_bits: RandomnessBits(split_bits(witness.escrow_randomness.expose_secret())),
        }
    }
}

impl<const DEPTH: usize> Default for PathValues<DEPTH> {
    fn default() -> Self {
        Self { position_bits: [Default::default(); DEPTH], levels: [Default::default(); DEPTH] }
    }
}

impl Default for RandomnessBits {
    fn default() -> Self {
        Self(split_bits(&[0; 32]))
    }
}
