//! The witness as bare field elements: all that a dishonest prover is limited to.

use super::builder::split_bits;
use crate::{AccountWitness, ProvenState, SpentNote, StateSource, TransitionWitness, Witness};
use ff::PrimeField;
use septet_crypto::poseidon::{Domain, hash};
use septet_crypto::{FREEZE_TREE_DEPTH, FreezeWitness, GapWitness, MerklePath, NOTE_TREE_DEPTH, Nullifier, Scalar};
use zeroize::{Zeroize, ZeroizeOnDrop};

/// The bits of `r` or of the tracing secret, least significant first.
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

#[derive(Clone, Default, Zeroize)]
pub(super) struct NoteValues {
    pub input: InputValues,
    pub is_dummy: Scalar,
}

#[derive(Clone, Default, Zeroize)]
pub(super) struct StateValues {
    pub subaccount: Scalar,
    pub balance: Scalar,
    pub counter: Scalar,
    pub month: Scalar,
    pub index: Scalar,
    pub blinding: Scalar,
}

#[derive(Clone, Default, ZeroizeOnDrop)]
pub(super) struct TransitionValues {
    pub spending_key: Scalar,
    pub home_bank: Scalar,
    pub tracing_secret_bits: RandomnessBits,
    pub source: StateValues,
    pub source_path: PathValues<NOTE_TREE_DEPTH>,
    pub is_first: Scalar,
    pub subaccount: Scalar,
    pub notes: Vec<NoteValues>,
    pub state_blinding: Scalar,
    pub escrow_randomness_bits: RandomnessBits,
}

#[derive(Clone, Default, ZeroizeOnDrop)]
pub(super) struct AccountValues {
    /// It zeroizes itself.
    #[zeroize(skip)]
    pub transition: TransitionValues,
    pub id: Scalar,
    pub recipient: Scalar,
    pub amount: Scalar,
    pub is_held: Scalar,
    /// `(first, last)` of a gap, or `(account, floor)` of a hold.
    pub freeze_leaf_inputs: [Scalar; 2],
    pub freeze_path: PathValues<FREEZE_TREE_DEPTH>,
}

impl TransitionValues {
    /// Returns zeros in the shape of a circuit with `note_count` notes.
    pub fn create_blank(note_count: usize) -> Self {
        let mut values = Self::default();
        values.notes = vec![NoteValues::default(); note_count];
        values
    }

    pub fn new<const NOTE_COUNT: usize>(witness: &TransitionWitness<NOTE_COUNT>, state_nullifier: Nullifier) -> Self {
        let old_state = witness.get_old_state();
        let ProvenState { state, path } = match &witness.source {
            StateSource::Latest(source) | StateSource::NewSubaccount(_, source) => source,
            StateSource::Opening => &ProvenState {
                state: old_state,
                path: MerklePath::create_dummy(Domain::NoteNode, old_state.commit(&witness.tracing_secret).0, 0),
            },
        };
        let notes = witness.list_notes(state_nullifier);
        Self {
            spending_key: witness.spending_key.expose_secret().to_scalar(),
            home_bank: u64::from(witness.home_bank.get()).into(),
            tracing_secret_bits: RandomnessBits(split_bits(witness.tracing_secret.expose_secret())),
            source: StateValues {
                subaccount: u64::from(state.subaccount.get()).into(),
                balance: state.balance.0.into(),
                counter: state.counter.into(),
                month: u64::from(state.month.0).into(),
                index: state.index.into(),
                blinding: state.blinding.to_scalar(),
            },
            source_path: path.into(),
            is_first: u64::from(!matches!(witness.source, StateSource::Latest(_))).into(),
            subaccount: u64::from(old_state.subaccount.get()).into(),
            notes: (notes.iter())
                .map(|note| NoteValues { input: note.into(), is_dummy: u64::from(note.is_account_dummy()).into() })
                .collect(),
            state_blinding: witness.state_blinding.to_scalar(),
            escrow_randomness_bits: RandomnessBits(split_bits(witness.escrow_randomness.expose_secret())),
        }
    }
}

impl AccountValues {
    pub fn create_blank() -> Self {
        let mut values = Self::default();
        values.transition = TransitionValues::create_blank(1);
        values
    }

    pub fn new(witness: &AccountWitness, state_nullifier: Nullifier) -> Self {
        let plaintext = witness.get_escrow_plaintext();
        let freeze_witness = match witness.get_transfer() {
            Some(transfer) => &transfer.freeze_witness,
            // The root of a public operation is not compared, so any gap around the sender serves.
            None => {
                let bounds = [plaintext.sender.0; 2];
                let path = MerklePath::create_dummy(Domain::FreezeNode, hash(Domain::FreezeGap, &bounds), 0);
                &FreezeWitness::Gap(GapWitness { bounds, path })
            }
        };
        let (is_held, leaf_inputs, path) = match freeze_witness {
            FreezeWitness::Gap(gap) => (0, gap.bounds, &gap.path),
            FreezeWitness::Hold(hold) => (1, [hold.account.0, hold.floor.into()], &hold.path),
        };
        Self {
            transition: TransitionValues::new(&witness.transition, state_nullifier),
            id: witness.get_id(state_nullifier).to_scalar(),
            recipient: plaintext.recipient.0.to_scalar(),
            amount: plaintext.amount.0.into(),
            is_held: is_held.into(),
            freeze_leaf_inputs: leaf_inputs.map(|input| input.to_scalar()),
            freeze_path: path.into(),
        }
    }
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
