//! Dishonest witnesses, built from bare field elements. Passing these tests does not prove soundness.

use super::builder::{Builder, split_bits};
use super::payment::synthesize_payment;
use super::values::{PathValues, WitnessValues};
use super::*;
use crate::{PublicInputs, SpentNote, generate_sample_payment};
use ff::{Field, PrimeField};
use septet_crypto::poseidon::{Domain, ScalarArithmetic, WIDTH_5, hash};
use septet_crypto::{
    AccountId, EscrowPoint, EscrowRandomness, FieldElement, FreezeChange, FreezeTree, NoteCommitment, NoteFrontier,
    PartialNoteTree, TileId,
};

pub(super) fn hash_scalars<const N: usize>(domain: Domain, inputs: [Scalar; N]) -> Scalar {
    hash(domain, &inputs.map(FieldElement::from)).to_scalar()
}

fn to_scalars(point: EscrowPoint) -> [Scalar; 2] {
    point.to_coordinates().map(|coordinate| coordinate.to_scalar())
}

fn generate_point() -> [Scalar; 2] {
    to_scalars(EscrowRandomness::generate(&mut rand::rng()).derive_ephemeral_key())
}

/// A witness, and the preimages of the public inputs that its prover claims.
#[derive(Clone, Default)]
struct Forgery {
    values: WitnessValues,
    anchor: Scalar,
    freeze_root: Scalar,
    withdrawal_amount: Scalar,
    escrow_key: [Scalar; 2],
    ephemeral_key: [Scalar; 2],
    shared_point: [Scalar; 2],
    nullifier_preimages: [[Scalar; 4]; 2],
    output_notes: [[Scalar; 4]; 2],
    escrow_plaintext: [Scalar; 3],
}

impl Forgery {
    fn from_honest_payment() -> Self {
        let (inputs, witness) = generate_sample_payment(&mut rand::rng());
        let mut forgery = Self {
            values: (&witness).into(),
            anchor: inputs.anchor.0.to_scalar(),
            freeze_root: inputs.freeze_root.0.to_scalar(),
            withdrawal_amount: inputs.withdrawal_amount.0.into(),
            escrow_key: to_scalars(inputs.escrow_key),
            ephemeral_key: to_scalars(inputs.escrow.ephemeral_key),
            shared_point: to_scalars(witness.escrow_randomness.derive_shared_point(&inputs.escrow_key)),
            ..Self::default()
        };
        forgery.derive_claims();
        forgery
    }

    fn derive_sender(&self) -> Scalar {
        let account_key = hash_scalars(Domain::AccountKey, [self.values.spending_key, Scalar::ZERO]);
        hash_scalars(Domain::AccountId, [account_key, self.values.home_bank])
    }

    fn commit_input(&self, index: usize) -> Scalar {
        let input = &self.values.inputs[index];
        hash_scalars(Domain::NoteCommitment, [self.derive_sender(), input.amount, input.is_registered, input.blinding])
    }

    fn derive_keystream(&self) -> [Scalar; 5] {
        let [u, v] = self.shared_point;
        WIDTH_5.permute(&mut ScalarArithmetic, [Domain::EscrowKeystream.to_scalar(), u, v, Scalar::ZERO, Scalar::ZERO])
    }

    /// Makes the claimed preimages agree with the witness.
    fn derive_claims(&mut self) {
        let (sender, values) = (self.derive_sender(), &self.values);
        self.nullifier_preimages = [0, 1].map(|index| {
            let bits = values.inputs[index].path.position_bits.as_flattened();
            let position = bits.iter().rfold(Scalar::ZERO, |sum, bit| sum.double() + bit);
            [values.spending_key, self.commit_input(index), position, Scalar::ZERO]
        });
        self.output_notes = [
            [sender, values.change_amount, Scalar::ONE, values.change_blinding],
            [values.recipient, values.amount, values.is_output_registered, self.derive_keystream()[4]],
        ];
        self.escrow_plaintext = [sender, values.recipient, values.amount];
    }

    /// Puts the witness's inputs under a new anchor, whatever they are.
    fn rebuild_anchor(&mut self) {
        let leaves = [0, 1].map(|index| FieldElement::from(self.commit_input(index)));
        let mut frontier = NoteFrontier::default();
        frontier.append(&leaves.map(NoteCommitment));
        self.anchor = frontier.compute_root().0.to_scalar();
        let mut tree = PartialNoteTree::default();
        tree.insert_tile(TileId { level: 0, index: 0, width: 2 }, leaves.to_vec());
        for (input, path) in self.values.inputs.iter_mut().zip(tree.compute_paths(&[0, 1], 2).unwrap()) {
            input.path = (&path).into();
        }
    }

    /// Freezes the ids at `frozen_offsets` from the sender, and takes the gap of the id at `gap_offset`.
    fn freeze_neighbors(&mut self, frozen_offsets: &[i64], gap_offset: i64) {
        let to_account =
            |offset: i64| AccountId::from(self.derive_sender() + Scalar::from((offset + 9) as u64) - Scalar::from(9));
        let mut tree = FreezeTree::default();
        tree.apply(&frozen_offsets.iter().map(|&offset| FreezeChange::Freeze(to_account(offset))).collect::<Vec<_>>());
        let gap = tree.find_gap(&to_account(gap_offset)).unwrap();
        self.freeze_root = tree.root().0.to_scalar();
        self.values.gap_bounds = gap.bounds.map(|bound| bound.to_scalar());
        self.values.gap_path = (&gap.path).into();
    }

    fn synthesize<T: wire::Terms>(&self) -> Builder<T> {
        let keystream = self.derive_keystream();
        let inputs = [
            &[self.anchor, self.freeze_root][..],
            &self.nullifier_preimages.map(|preimage| hash_scalars(Domain::Nullifier, preimage)),
            &self.output_notes.map(|note| hash_scalars(Domain::NoteCommitment, note)),
            &[self.withdrawal_amount],
            &self.escrow_key,
            &self.ephemeral_key,
            &[0, 1, 2].map(|index| self.escrow_plaintext[index] + keystream[index + 1]),
            &[Scalar::ONE],
        ];
        synthesize_payment(&inputs.concat(), &self.values)
    }
}

/// Returns a consistent path from `node` to a root that no bank has.
pub(super) fn forge_path<const DEPTH: usize>(domain: Domain, mut node: Scalar) -> PathValues<DEPTH> {
    let mut path = PathValues::default();
    for children in &mut path.levels {
        children[0] = node;
        node = hash_scalars(domain, *children);
    }
    path
}

/// A description, the only statement that the change violates, and the change.
type Case = (&'static str, Statement, fn(&mut Forgery));

/// Changes to the witness, after which all public inputs are recomputed from it.
const WITNESS_CASES: &[Case] = &[
    ("another spending key", Statement::InputExists, |forgery| {
        forgery.values.spending_key += Scalar::ONE;
        forgery.freeze_neighbors(&[], 0);
    }),
    ("another home bank", Statement::InputExists, |forgery| {
        forgery.values.home_bank += Scalar::ONE;
        forgery.freeze_neighbors(&[], 0);
    }),
    ("dummy as input 0", Statement::InputExists, |forgery| {
        forgery.values.amount -= std::mem::take(&mut forgery.values.inputs[0].amount);
        forgery.values.inputs[0].path = forge_path(Domain::NoteNode, forgery.commit_input(0));
    }),
    ("dummy with an amount", Statement::InputExists, |forgery| {
        forgery.values.inputs[1].path = forge_path(Domain::NoteNode, forgery.commit_input(1));
    }),
    ("position of a sibling", Statement::InputExists, |forgery| {
        forgery.values.inputs[0].path.position_bits[20][1] = Scalar::ONE;
    }),
    ("non-binary position bit between equal leaves", Statement::InputExists, |forgery| {
        forgery.values.inputs[1] = forgery.values.inputs[0].clone();
        forgery.values.change_amount += Scalar::from(50);
        forgery.rebuild_anchor();
        forgery.values.inputs[0].path.position_bits[0][0] = Scalar::from(1 << 42);
    }),
    ("unflagged input 0", Statement::SenderRegistered, |forgery| forgery.values.inputs.swap(0, 1)),
    ("one note as both inputs", Statement::DistinctInputs, |forgery| {
        forgery.values.inputs[1] = forgery.values.inputs[0].clone();
        forgery.values.change_amount += Scalar::from(50);
    }),
    ("negative change", Statement::AmountRange, |forgery| {
        forgery.values.change_amount -= Scalar::from(26);
        forgery.values.amount += Scalar::from(26);
    }),
    ("negative payment", Statement::AmountRange, |forgery| {
        forgery.values.change_amount += Scalar::from(121);
        forgery.values.amount -= Scalar::from(121);
    }),
    ("change of 2^64", Statement::AmountRange, |forgery| {
        forgery.values.inputs[0].amount = u64::MAX.into();
        forgery.values.change_amount = Scalar::from_u128(1 << 64);
        forgery.values.amount = Scalar::from(44);
        forgery.rebuild_anchor();
    }),
    ("excess change", Statement::Balance, |forgery| forgery.values.change_amount += Scalar::ONE),
    ("excess withdrawal", Statement::Balance, |forgery| forgery.withdrawal_amount += Scalar::ONE),
    ("frozen sender in the gap below", Statement::SenderInGap, |forgery| forgery.freeze_neighbors(&[0], -1)),
    ("frozen sender in the gap above", Statement::SenderInGap, |forgery| forgery.freeze_neighbors(&[0], 1)),
    ("frozen sender in an empty gap", Statement::SenderInGap, |forgery| {
        forgery.freeze_neighbors(&[0, 1], -1);
        forgery.values.gap_bounds = [forgery.derive_sender() + Scalar::ONE, forgery.derive_sender()];
        forgery.values.gap_path.position_bits[0][0] = Scalar::ONE;
    }),
    ("widened gap", Statement::GapExists, |forgery| {
        forgery.freeze_neighbors(&[0], -1);
        forgery.values.gap_bounds[1] += Scalar::ONE;
    }),
    ("gap from before the freeze", Statement::GapExists, |forgery| {
        let values = forgery.values.clone();
        forgery.freeze_neighbors(&[0], 1);
        forgery.values = values;
    }),
    ("another payment's ephemeral key", Statement::EphemeralKey, |forgery| forgery.ephemeral_key = generate_point()),
    ("negated ephemeral u", Statement::EphemeralKey, |forgery| forgery.ephemeral_key[0] *= -Scalar::ONE),
    ("negated ephemeral v", Statement::EphemeralKey, |forgery| forgery.ephemeral_key[1] *= -Scalar::ONE),
    ("substituted base point of R", Statement::EphemeralKey, |forgery| forgery.ephemeral_key = forgery.shared_point),
    ("flag for another account", Statement::OutputFlag, |forgery| forgery.values.is_output_registered = Scalar::ONE),
    ("non-binary flag", Statement::OutputFlag, |forgery| {
        forgery.values.recipient = forgery.derive_sender();
        forgery.values.is_output_registered = Scalar::from(2);
    }),
];

/// Public inputs computed from something other than the witness.
const CLAIM_CASES: &[Case] = &[
    ("nullifier of another key", Statement::Nullifier, |forgery| forgery.nullifier_preimages[1][0] += Scalar::ONE),
    ("nullifier of an oversized index", Statement::Nullifier, |forgery| {
        forgery.nullifier_preimages[0][2] += Scalar::from(1 << 42);
    }),
    ("nullifier with other padding", Statement::Nullifier, |forgery| forgery.nullifier_preimages[0][3] = Scalar::ONE),
    ("substituted base point of S", Statement::EscrowCiphertext, |forgery| {
        forgery.shared_point = forgery.ephemeral_key
    }),
    ("another escrowed sender", Statement::EscrowCiphertext, |forgery| forgery.escrow_plaintext[0] += Scalar::ONE),
    ("another escrowed recipient", Statement::EscrowCiphertext, |forgery| forgery.escrow_plaintext[1] += Scalar::ONE),
    ("another escrowed amount", Statement::EscrowCiphertext, |forgery| forgery.escrow_plaintext[2] += Scalar::ONE),
    ("change for another account", Statement::ChangeCommitment, |forgery| forgery.output_notes[0][0] += Scalar::ONE),
    ("larger change note", Statement::ChangeCommitment, |forgery| forgery.output_notes[0][1] += Scalar::ONE),
    ("unflagged change", Statement::ChangeCommitment, |forgery| forgery.output_notes[0][2] = Scalar::ZERO),
    ("output for another account", Statement::OutputCommitment, |forgery| forgery.output_notes[1][0] += Scalar::ONE),
    ("larger output note", Statement::OutputCommitment, |forgery| forgery.output_notes[1][1] += Scalar::ONE),
    ("undeclared output flag", Statement::OutputCommitment, |forgery| forgery.output_notes[1][2] = Scalar::ONE),
    ("blinding that S does not give", Statement::OutputCommitment, |forgery| forgery.output_notes[1][3] += Scalar::ONE),
];

#[test]
fn rejects_inconsistent_witness() {
    let honest = Forgery::from_honest_payment();
    assert_eq!(honest.synthesize::<()>().assignment.find_violations(), BTreeSet::new());
    for (cases, changes_witness) in [(WITNESS_CASES, true), (CLAIM_CASES, false)] {
        for (description, statement, apply_change) in cases {
            let mut forgery = honest.clone();
            apply_change(&mut forgery);
            if changes_witness {
                forgery.derive_claims();
            }
            assert_eq!(forgery.synthesize::<()>().assignment.find_violations(), [*statement].into(), "{description}");
        }
    }
}

#[test]
fn accepts_sender_between_adjacent_frozen_accounts() {
    let mut payment = Forgery::from_honest_payment();
    payment.freeze_neighbors(&[-1, 1], 0);
    assert_eq!(payment.synthesize::<()>().assignment.find_violations(), BTreeSet::new());
}

#[test]
fn accepts_dummy_input_and_flagged_output_to_self() {
    let (mut inputs, mut witness) = generate_sample_payment(&mut rand::rng());
    witness.recipient = witness.inputs[0].note.owner;
    witness.inputs[1] = SpentNote::generate_dummy(witness.recipient, &mut rand::rng());
    witness.amount.0 -= 50;
    witness.is_output_registered = true;
    assert!(synthesize_assignment(&inputs, &witness).is_err());
    let effects = witness.compute_effects(&inputs.escrow_key);
    (inputs.nullifiers, inputs.escrow) = (effects.nullifiers, effects.escrow);
    inputs.commitments = effects.outputs.map(|note| note.commit());
    assert_eq!(synthesize_assignment(&inputs, &witness).err(), None);
}

#[test]
fn rejects_non_binary_digits_in_range_check() {
    let mut builder = Builder::<LinearCombination>::new(0);
    let wire = builder.allocate_variable(Scalar::ZERO);
    builder.enforce_range::<4>(&wire);
    let is_satisfied = |value: u64, digits: [Scalar; 4]| {
        let variables = [&[Scalar::ONE, value.into()][..], &digits].concat();
        builder.rows.iter().all(|row| is_row_satisfied(row, &variables))
    };
    assert!(is_satisfied(15, split_bits(&[15])));
    for index in 0..4 {
        let mut digits = [Scalar::ZERO; 4];
        digits[index] = Scalar::from(16 >> index);
        assert!(!is_satisfied(16, digits));
    }
}

pub(super) fn is_row_satisfied([a, b, c]: &[LinearCombination; 3], variables: &[Scalar]) -> bool {
    a.evaluate(variables) * b.evaluate(variables) == c.evaluate(variables)
}

/// Returns each variable once for each of two other values with which all constraints still hold.
pub(super) fn list_free_variables(builder: &Builder<LinearCombination>) -> Vec<usize> {
    let mut variables = builder.assignment.variables.clone();
    let mut rows_by_variable = vec![Vec::new(); variables.len()];
    for row in &builder.rows {
        assert!(is_row_satisfied(row, &variables));
        row.iter().flat_map(|combination| &combination.0).for_each(|term| rows_by_variable[term.0].push(row));
    }
    let mut free_variables = Vec::new();
    for (index, rows) in rows_by_variable.iter().enumerate() {
        let original = variables[index];
        // The second value flips a bit, which the bit's own constraint would not notice.
        for value in [original + Scalar::from(2), Scalar::ONE - original] {
            variables[index] = value;
            if rows.iter().all(|row| is_row_satisfied(row, &variables)) {
                free_variables.push(index);
            }
        }
        variables[index] = original;
    }
    free_variables
}

#[test]
fn constrains_every_variable_except_the_binding() {
    let free_variables = list_free_variables(&Forgery::from_honest_payment().synthesize());
    // Any binding satisfies the circuit. The test `rejects_proof_for_any_other_input` shows that a proof fixes it.
    assert_eq!(free_variables, [PublicInputs::COUNT; 2]);
}

#[test]
fn keeps_the_same_constraints_for_every_witness_and_release() {
    let system = ConstraintSystem::synthesize();
    assert!(system.rows == Forgery::from_honest_payment().synthesize::<LinearCombination>().rows);
    assert_eq!(system.rows.len().next_power_of_two(), 1 << 15);
    // A change here invalidates all existing parameters, and needs a new circuit version.
    assert_eq!(
        (system.rows.len(), system.variable_count, system.compute_hash().to_string().as_str()),
        (24_561, 24_720, "925a3c77c4c9e0117a5c5f4f4e08c13c0c1bd2137f81f904f22ed7967ed6f414")
    );
}
